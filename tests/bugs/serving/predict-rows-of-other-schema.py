#!/usr/bin/python3
"""A custom worker scores its feed's rows with a built-in model that was trained on the same file."""

import random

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
except (nightjar.Error, TypeError) as error:
    task.fail(f"refused: {error}")
np.save("scores.npy", np.concatenate(scores))
task.finish()
"""
with scratch():
    import numpy as np

    random.seed(1)
    rows = [(random.randrange(20), random.uniform(0, 10)) for _ in range(20000)]
    write(
        "rows.csv",
        "click,site,price\n"
        + "".join(
            f"{int(random.random() < site / 100 + price / 15)},s{site},{price:.2f}\n"
            for site, price in rows
        ),
    )
    data = ["--format", "csv", "--label", "click", "--data", "rows.csv"]
    must("train", *data, "--out", "teacher")
    wanted = np.array(must("predict", "teacher", "--data", "rows.csv").out.split(), "f")
    write("job.toml", COUNTER)
    result = run_worker(
        WORKER, *data, "--out", "m", "--workers", 1, *(["--numeric", "price"] if CONTROL else [])
    )
    if "refused:" in result.err:
        end(0, result.last)
    if result.code != 0:
        end(2, f"could not judge: exit {result.code}: {result.last}")
    got = np.load("scores.npy")
    wrong = int((abs(got - wanted) > 1e-6).sum())
    end(
        1 if wrong else 0,
        f"{wrong} of {len(rows)} scores differ from the command's, by up to {abs(got - wanted).max():.2f}",
    )
