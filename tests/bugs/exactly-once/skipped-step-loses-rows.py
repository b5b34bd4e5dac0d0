#!/usr/bin/python3
"""A worker passes over a step whose push was refused. With --data, every row must be trained."""

from rig import CONTROL, dump, end, numbered_rows, run_worker, scratch, write

WORKER = f"""
import numpy as np, nightjar
task = nightjar.join()
feed = nightjar.Feed(task)
while feed.begin_step(1000):
    rows = feed.read()
    summary = feed.end_step()
    diverged = {not CONTROL} and 5500 in rows.values
    try:
        task.push(task.route(0, [0]), [np.nan if diverged else len(rows)])
    except nightjar.Superseded:
        raise
    except nightjar.Error:  # "changes nothing"
        continue
    task.commit(summary)
task.finish()
"""
with scratch():
    write("job.toml", 'format = "libsvm"\n[[matrix]]\nname = "n"\nsize = 2\n')
    numbered_rows("rows.svm", 20000)
    result = run_worker(WORKER, "--data", "rows.svm", "--out", "m", "--workers", 1, seconds=60)
    if result.code == 1 and not CONTROL:
        end(0, f"the job failed: {result.last}")
    if result.code != 0:
        end(2, f"could not judge: exit {result.code}: {result.last}")
    rows = int(dump("m")[0, 0][0])
    end(0 if rows == 20000 else 1, f"exit 0, and the published model holds {rows} of 20000 rows")
