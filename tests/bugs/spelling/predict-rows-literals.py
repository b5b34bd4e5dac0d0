#!/usr/bin/python3
"""A custom worker scores its feed's rows with a built-in model, and a category is written as 7.50.

--control: it is written as 7.5."""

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
    sizes = [random.randrange(9) for _ in range(5000)]
    tail = ".5" if CONTROL else ".50"
    lines = (f"{int(random.random() < size / 12)},{size}{tail}\n" for size in sizes)
    write("rows.csv", "click,size\n" + "".join(lines))
    data = ["--format", "csv", "--label", "click", "--data", "rows.csv", "--categorical", "size"]
    must("train", *data, "--out", "teacher")
    wanted = np.array(must("predict", "teacher", "--data", "rows.csv").out.split(), "f")
    write("job.toml", COUNTER)
    result = run_worker(WORKER, *data, "--out", "m", "--workers", 1)
    if "refused:" in result.err:
        end(0, result.last)
    if result.code != 0:
        end(2, f"could not judge: exit {result.code}: {result.last}")
    wrong = int((abs(np.load("scores.npy") - wanted) > 1e-6).sum())
    end(1 if wrong else 0, f"{wrong} of {len(sizes)} scores differ from the command's")
