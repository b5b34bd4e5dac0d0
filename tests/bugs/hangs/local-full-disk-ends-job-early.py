#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""On a local cluster, a disk that is full for some seconds ends the job.

docs/reference/liveness.md says: "A full or failing disk ends the job only if a shard cannot commit
without it for five minutes, or for seconds before training." Here the disk under --state fills up in
mid-training, and is to be freed after a minute. The command exits 1 after 4 s. Nothing is lost,
and the same command resumes the job. No page names this exception.

Kind: untrue statement.
Cause: LocalCluster::WatchDisk in src/cli/roles/local_cluster.cc gives up after kFullDiskPatience.
Fix: wait as long as a cluster does, or name the exception in that sentence's paragraph.
Seen: 3 of 3 runs, control 2 of 2.
--control: the disk keeps enough room.
"""

import os
import pathlib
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
manual = pathlib.Path(rig.ROOT, "docs/reference/liveness.md").read_text()
claims = [text for text in manual.split("\n\n") if "ends the job only if" in text]
if not claims or "local" in claims[0]:
    rig.conclude(False, "the manual no longer promises this of a local cluster")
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
rig.conclude(False, "the job was still there after a minute")
