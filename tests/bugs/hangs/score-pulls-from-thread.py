#!/usr/bin/python3
"""A Python worker pulls on another thread, in training and in the function given to finish()."""

from rig import CONTROL, end, numbered_rows, run_worker, scratch, write

WORKER = f"""
from concurrent.futures import ThreadPoolExecutor
import numpy as np, nightjar
task = nightjar.join()
feed = nightjar.Feed(task)
pool = ThreadPoolExecutor(1)

def fetch(rows):
    return task.pull([task.route(0, np.zeros(len(rows), int))]).wait()[0][:, 0]

while feed.begin_step(1000):
    rows = feed.read()
    pool.submit(fetch, rows).result()  # Only one thread at a time uses the task.
    task.push(task.route(0, [0]), [1e-6 * len(rows)])
    task.commit(feed.end_step())
task.finish(score=fetch if {CONTROL} else lambda rows: pool.submit(fetch, rows).result())
"""
with scratch():
    write("job.toml", 'format = "libsvm"\n[[matrix]]\nname = "w"\nsize = 2\n')
    numbered_rows("rows.svm", 10000)
    numbered_rows("held.svm", 1000)
    result = run_worker(
        WORKER,
        "--data",
        "rows.svm",
        "--eval",
        "held.svm",
        "--accept",  # The held-out rows are the first of the others.
        "held-out-overlap",
        "--out",
        "m",
        "--workers",
        1,
        seconds=100,
    )
    if result.code is None:
        end(1, f"trained, but nothing was published in {result.seconds:.0f} s: {result.last}")
    if result.code == 0 or (result.code == 1 and "thread" in result.err):
        end(0, f"exit {result.code} after {result.seconds:.0f} s: {result.last}")
    end(2, f"could not judge: exit {result.code}: {result.last}")
