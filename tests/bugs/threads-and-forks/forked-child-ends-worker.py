#!/usr/bin/python3
"""A worker forks a child that never touches the task, and that ends with sys.exit."""

from rig import CONTROL, COUNTER, dump, end, numbered_rows, run_worker, scratch, write

WORKER = f"""
import os, sys, time, nightjar
task = nightjar.join()
child = os.fork()
if child == 0:
    {"os._exit(0)" if CONTROL else "sys.exit(0)"}
os.waitpid(child, 0)
time.sleep(0.5)
feed = nightjar.Feed(task)
while feed.begin_step(1000):
    task.push(task.route(0, [0]), [len(feed.read())])
    task.commit(feed.end_step())
task.finish()
"""
with scratch():
    write("job.toml", 'format = "libsvm"\n' + COUNTER)
    numbered_rows("rows.svm", 10000)
    result = run_worker(WORKER, "--data", "rows.svm", "--out", "m", "--workers", 1, seconds=60)
    if result.code == 0 and dump("m") == {(0, 0): [10000]}:
        end(0, "the job counted all 10000 rows")
    end(1, f"exit {result.code}: {result.last}")
