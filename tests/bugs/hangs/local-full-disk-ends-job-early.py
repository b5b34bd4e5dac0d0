#!/usr/bin/python3
"""On a local cluster, a disk that is full for some seconds ends the job.

docs/reference/liveness.md says: "A full or failing disk ends the job only if a shard cannot commit
without it for five minutes, or for seconds before training." Here the disk under --state fills up in
mid-training, and is to be freed after a minute. The command exits 1 after 4 s. Nothing is lost,
and the same command resumes the job. No page names this exception.

Kind: untrue statement.
--control: the disk keeps enough room.
"""

import os
import shutil

import rig

WORKER = """
import time, numpy as np, nightjar
task = nightjar.join()
while True:
    task.push(task.route(0, np.arange(5000)), np.ones(5000, int))
    task.wait_until_saved(task.commit())
    time.sleep(0.2)
"""

rig.begin(170)
os.mkdir("disk")
rig.call("mount", "-t", "tmpfs", "-o", "size=400m", "disk", "disk")
state = rig.path("disk", "state")
options = ["--workers", 1, "--state", state, "--out", "model"]
job = rig.start_worker("[[matrix]]\nname = 'n'\nrule = 'count'\n", WORKER, *options)


def steps():
    return sum(task["steps"] for task in rig.status("--state", state).get("tasks", []))


rig.until(lambda: steps() > 5, 60, "training", 0.2)
if not rig.CONTROL:
    with open("disk/filler", "wb", buffering=0) as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage("disk").free - (20 << 20))
        file.seek(0, os.SEEK_END)
        file.write(bytes(40 << 20))  # Writes as much as fits.
began = rig.clock()
if rig.wait_for(lambda: job.code is not None, 60):
    rig.conclude(
        True, f"exit {job.code} after {rig.clock() - began:.0f} s of a full disk: {job.last}"
    )
if not rig.CONTROL:
    os.remove("disk/filler")
took = rig.seconds_until_all_advance(lambda: rig.status("--state", state), 30)
rig.conclude(took is None, f"once there was room, the task went on after {took} s: {job.last}")
