#!/usr/bin/python3
"""A worker hangs in its own code while a pull with `ahead` is on its way. It must be replaced."""

from rig import CONTROL, COUNTER, dump, end, numbered_rows, run_worker, scratch, write

WORKER = f"""
import time, nightjar
task = nightjar.join()
feed = nightjar.Feed(task)
keys = task.route(0, [0])
following = None
while feed.begin_step(100):
    rows = feed.read()
    current, following = following, None
    if {not CONTROL}:
        following = task.pull([keys], ahead=1)  # For the next step.
    if current:
        current.wait()
    task.pull([task.route(0, [1, 2, 3])]).wait()  # Keys that only this step's rows reveal.
    if 5000 in rows.values and task.attempt == 1:
        time.sleep(3600)  # A deadlock, or a read from a dead mount.
    task.push(keys, [len(rows)])
    task.commit(feed.end_step())
task.finish()
"""
with scratch():
    write("job.toml", 'format = "libsvm"\n' + COUNTER)
    numbered_rows("rows.svm", 40000)
    result = run_worker(
        WORKER, "--data", "rows.svm", "--out", "m", "--workers", 3, "--staleness", 0, seconds=100
    )
    if result.code is None:
        end(1, f"the job stood still for {result.seconds:.0f} s: {result.last}")
    if result.code == 0 and dump("m") == {(0, 0): [40000]}:
        end(0, f"the worker was replaced, and the job ended after {result.seconds:.0f} s")
    end(2, f"could not judge: exit {result.code}: {result.last}")
