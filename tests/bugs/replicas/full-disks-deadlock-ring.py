#!/usr/bin/python3
"""Disks that are full for two seconds can stop a job for ever.

A job has two servers, on two machines. Each server writes the same log, so like
disks fill up in the same step. If each has room for its own shard's entry but not for the one that it
backs up, every shard is left with one replica, each on another server. The disks are then freed.
But no server is ever restarted, nothing commits, and the job neither goes on nor fails. An idle
machine with an empty disk does not help.

No process is paused or killed. The default three servers end the same way if the master hears of
all failures together, for which a pause of 0.3 s was enough.

Kind: hang.
--control: the disks keep enough room.
"""

import os
import shutil
import time

import rig

WORKER = """
import os, time, numpy as np, nightjar
task = nightjar.join()
keys, ones = np.arange(2 * 1500), np.ones((2 * 1500, 64), np.float32)  # 390 KB for each shard.
while True:
    while os.path.exists(task.job.params["pause"]):
        time.sleep(0.01)
    task.push(task.route(0, keys), ones)
    task.wait_until_saved(task.commit())
    time.sleep(0.2)
"""
ROOM = 100 << 20 if rig.CONTROL else 450 << 10
PATIENCE = 100  # A server may wait 60 s to return to a disk that has failed.

rig.begin(PATIENCE + 240)
rig.write("worker.py", WORKER)
rig.write("job.toml", "[[matrix]]\nname = 'sums'\nwidth = 64\nsize = 3000\n")
store = rig.Etcd().url
disks = [rig.path(f"disk{n}") for n in range(2)]
rig.agents(store, 1, "--roles", "master,worker", "--", "/usr/bin/python3", rig.path("worker.py"))
for disk in disks:
    os.mkdir(disk)
    rig.call("mount", "-t", "tmpfs", "-o", "size=400m", "disk", disk)
rig.agents(store, 2, "--roles", "server", prefix="disk")


def status():
    return rig.ask("status", store) or {}


def trains():
    now = status()
    return (
        now.get("state") == "running"
        and not now["degraded_shards"]
        and now["tasks"][0]["steps"] > 2
    )


def fill_disks_for_two_seconds():
    rig.write("pause", "")  # Only so that the same room is left on each.
    time.sleep(0.7)
    for disk in disks:
        with open(disk + "/filler", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk).free - ROOM)
    os.remove("pause")
    time.sleep(2)
    for disk in disks:
        os.remove(disk + "/filler")


# Which write takes the last room is a race, so several jobs are tried.
for number in range(1, 4 if rig.CONTROL else 21):
    options = ["--workers", 1, "--param", "pause=" + rig.path("pause"), "--out", rig.path("model")]
    job = rig.start("run", "job.toml", "--store", store, "--fresh", *options)
    if not rig.wait_for(lambda: job.code is not None or trains(), 60, 0.2):  # noqa: B023
        rig.give_up(f"job {number} did not start: {job.last}")
    if job.code is not None:  # An agent may not yet have seen that its disk has room again.
        time.sleep(5)
        continue
    fill_disks_for_two_seconds()
    if not rig.wait_for(lambda: trains() or rig.replacements(status()), 3, 0.3):
        rig.agents(store, 1, "--roles", "server", prefix="spare")
        took = rig.seconds_until_all_advance(status, PATIENCE)
        now = status()
        if took is not None:
            rig.conclude(False, f"job {number} went on after {took:.0f} s")
        rig.conclude(
            True,
            f"job {number}: no step in {PATIENCE} s since the disks were freed; it is {now['state']}; "
            f"in sync: {[shard['in_sync'] for shard in now['shards']]}; "
            f"replaced: {rig.replacements(now)}; status says: {now['explanation']}",
        )
    rig.must("cancel", "--store", store)
    job.wait()
rig.conclude(False, f"in each of {number} jobs, training went on or a server was replaced")
