#!/usr/bin/python3
"""After a power cut, etcd is restored from a backup that lacks only the last status. The job must be stopped, or
status must not go backward.

--control: etcd keeps its own data. Needs root and etcd.
"""

import shutil
import signal
import sys
import time

import rig

folder = rig.begin(150)
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(folder, ["master,server,worker"] * 3, worker)
etcd, data, backup = cluster.etcds[0], folder / "etcd/etcd0", folder / "etcd/backup"
job = cluster.start(
    "run", toml, "--workers", 3, "--servers", 3, "--agents", 3, "--out", folder / "model"
)
rig.wait_for(
    lambda: (s := cluster.status()) and s["tasks"] and min(rig.steps_of(s)) > 20 and s, 40
) or rig.give_up("the job did not start")
time.sleep(2)


def figures(s):
    return [s["master"]["attempt"]] + [t["clocks"][0] for t in s["tasks"]]


everything = [pid for box in cluster.boxes + [etcd] for pid in box.pids()]
for _ in range(30):
    shutil.rmtree(backup, ignore_errors=True)
    rig.signal_all(etcd.pids(), signal.SIGSTOP)
    shutil.copytree(data, backup)
    rig.signal_all(etcd.pids(), signal.SIGCONT)
    asked = rig.clock()
    status = cluster.status()
    # A slower answer may be one that has given up waiting for a starved agent.
    if status and rig.clock() - asked < 0.5:
        break
else:
    rig.give_up("status is always slow")
before = figures(status)
rig.signal_all(everything, signal.SIGSTOP)
for box in cluster.boxes + [etcd]:
    box.crash()
if "--control" not in sys.argv:
    shutil.rmtree(data)
    backup.rename(data)
for box in [etcd] + cluster.boxes:
    box.boot()
lowest, stop = before, rig.clock() + 25
while rig.clock() < stop and job.poll() is None:
    if (status := cluster.status()) and status["state"] == "running":
        lowest = [min(pair) for pair in zip(lowest, figures(status), strict=False)]
    time.sleep(0.1)
rig.conclude(
    lowest != before and job.poll() is None,
    f"master's attempt and tasks' clocks: {before} before, at least {lowest} afterwards; "
    f"the job {'goes on' if job.poll() is None else f'ended with exit code {job.poll()}'}",
)
