#!/usr/bin/python3
"""Under --keep 1, one bit changes in a base while a warm start trains. The job finds that, and
publishes a whole version. But it keeps the damaged parent, and removes the sound version before the
chain, so `rollback` finds nothing. --control damages nothing."""

import os

from rig import (
    CONTROL,
    end,
    flip_middle_bit,
    report,
    run,
    start_worker,
    until,
    weights_files,
    write,
)

JOB = 'workers = 1\nservers = 2\n[[matrix]]\nname = "ids"\nrule = "rowwise-adagrad"\nwidth = 8\n'
WORKER = """
import os, time, numpy as np, nightjar
task = nightjar.join()
count = int(task.job.params["keys"])
if not task.retired and task.step == 0:
    task.push(task.route(0, np.arange(1, 1 + count, dtype=np.uint64)), np.ones((count, 8), "f"))
    task.commit()
    task.wait_until_saved(0)
open("saved", "w").close()
while os.path.exists("hold"):
    time.sleep(0.02)
task.finish()
"""


def start_job(keys):
    places = ["--init", "model", "--out", "model", "--keep", "1"]
    return start_worker(JOB, WORKER, "--param", f"keys={keys}", *places)


reports = {}
for version, keys in enumerate((3000, 20, 25), 1):
    if start_job(keys).wait():
        end(2, "could not judge: a calm job failed")
    reports[version] = report("model")
if reports[3].get("builds_on") != [2]:
    end(2, "could not judge: the third version is no delta")
os.remove("saved")
write("hold", "")
job = start_job(30)
until(lambda: os.path.exists("saved"), 90, "the job's step")
if not CONTROL:
    flip_middle_bit(weights_files("model", reports[2])[0])
os.remove("hold")
if job.wait():
    end(2, f"could not judge: the job exits {job.code}: {job.last}")
rollback = run("rollback", "model")
end(rollback.code != 0, f"rollback exits {rollback.code}: {rollback.last[:200]}")
