#!/usr/bin/python3
"""A custom worker scores its feed's rows with an lr model that was trained on the same file, with the
same options. The file has zip codes, some with a leading zero, and "unknown".

--control: no code has a leading zero.
"""

import random

import numpy as np
from rig import CONTROL, COUNTER, end, must, run_worker, scratch, write

WORKER = """
import numpy as np, nightjar
task = nightjar.join()
feed = nightjar.Feed(task)
model = nightjar.load("teacher")
scores = []
try:
    while feed.begin_step(1000):
        scores.append(model.predict(feed.read()))
        task.tick(0)
        task.commit(feed.end_step())
except nightjar.Error as error:
    task.fail(f"refused: {error}")
np.save("scores.npy", np.concatenate(scores))
task.finish()
"""
with scratch():
    random.seed(1)
    zips = ["92134" if CONTROL else "02134", "unknown", *(str(10001 + 7 * i) for i in range(20))]
    picks = [random.randrange(len(zips)) for _ in range(5000)]
    lines = (f"{int(random.random() < pick / 40)},{zips[pick]}\n" for pick in picks)
    write("rows.csv", "click,zip\n" + "".join(lines))
    data = ["--format", "csv", "--label", "click", "--data", "rows.csv", "--categorical", "zip"]
    must("train", *data, "--out", "teacher")
    wanted = np.array(must("predict", "teacher", "--data", "rows.csv").out.split(), "f")
    write("job.toml", COUNTER)
    result = run_worker(WORKER, *data, "--out", "m", "--workers", 1)
    if "refused:" in result.err:
        end(1, result.last)
    if result.code != 0:
        end(2, f"could not judge: exit {result.code}: {result.last}")
    wrong = int((abs(np.load("scores.npy") - wanted) > 1e-6).sum())
    end(int(wrong > 0), f"{wrong} of {len(picks)} scores differ from the command's")
