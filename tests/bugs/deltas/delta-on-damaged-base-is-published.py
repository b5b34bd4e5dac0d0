#!/usr/bin/python3
"""While a warm start trains, one bit changes in one of its parent's parts, or that part is removed. The
servers hold every row, so the job must publish a sound version. --control damages nothing."""

import os
from pathlib import Path

import numpy as np
from rig import CONTROL, end, flip_middle_bit, report, start_worker, until, weights_files, write

import nightjar

JOB = 'workers = 1\nservers = 3\n[[matrix]]\nname = "ids"\nrule = "rowwise-adagrad"\nwidth = 8\n'
WORKER = """
import os, time, numpy as np, nightjar
task = nightjar.join()
keys = task.route(0, np.arange(1, 1 + int(task.job.params["keys"]), dtype=np.uint64))
if not task.retired and task.step == 0:
    task.push(keys, np.ones((int(task.job.params["keys"]), 8), "f"))
    task.commit()
    task.wait_until_saved(0)
open("saved", "w").close()
while os.path.exists("hold"):
    time.sleep(0.02)
task.finish()
"""


def start_job(model, keys, *more):
    places = ["--init", model, "--out", model]
    return start_worker(JOB, WORKER, "--param", f"keys={keys}", *places, *more)


def first_values(model):
    return nightjar.load(model).lookup("ids", np.arange(1, 3001, dtype=np.uint64))[:, 0]


failures = []
for model, damage in {"flipped": flip_middle_bit, "removed": Path.unlink}.items():
    if start_job(model, 3000).wait() or start_job(model, 20, "--no-delta").wait():
        end(2, "could not judge: a calm job failed")
    before = first_values(model)
    os.remove("saved")
    write("hold", "")
    job = start_job(model, 30)
    until(lambda: os.path.exists("saved"), 90, "the job's step")
    if not CONTROL:
        damage(weights_files(model, report(model))[0])
    os.remove("hold")
    try:
        if job.wait() != 0:
            failures.append(f"{model}: the job exits {job.code}: {job.last}")
        elif np.flatnonzero(first_values(model) != before).tolist() != list(range(30)):
            failures.append(f"{model}: the new version has wrong rows")
    except nightjar.Error as error:
        failures.append(f"{model}: the job exits 0, and its version cannot be opened: {error}")
end(bool(failures), "; ".join(failures) or "both jobs published sound versions")
