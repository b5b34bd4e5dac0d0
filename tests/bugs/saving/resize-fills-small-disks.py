#!/usr/bin/python3
"""A resize to more servers must not fill the machines' disks.

Three machines with small disks run a job of three servers, whose checkpoints `train` has made more
frequent to suit them. After `nightjar resize --servers 9`, each machine holds nine replicas in the
place of three, so their logs must be shorter. The control submits the job with nine servers.
"""

import os
import shutil
import time

import rig
from rig import chains

DISKS = [f"machine{number}" for number in range(3)]
ENOUGH_ROWS = 18_000_000  # The disks are full after about eleven million.
rig.begin(400)
store = rig.Etcd().url
for disk in DISKS:
    os.mkdir(disk)
    rig.call("mount", "-t", "tmpfs", "-o", "size=500m", "disk", disk)
rig.agents(store, 1, "--roles", "master,worker", prefix="hub")
rig.agents(store, 3, "--roles", "server", prefix="machine")
rig.must("generate", "ads", "--out", "logs", "--rows", 500_000, "--test-rows", 0)
options = ["--format", "criteo", "--data", "logs/train", "--out", "model", "--store", store]
options += ["--workers", 2, "--epochs", 100, "--weights", 200_000, "--step-rows", 1000]
job = rig.start("train", *options, "--servers", 9 if rig.CONTROL else 3)
chains.await_training(store)
resize = rig.run("resize", "--store", store, "--servers", 9)
if resize.code != 0:
    rig.conclude(False, f"the resize was refused: {resize.last}")

start = chains.await_training(store)["rows_trained"]
rows, since, fullest = start, rig.clock(), 0
while rows < start + ENOUGH_ROWS and job.code != 0:
    time.sleep(0.5)
    now = chains.status(store)
    fullest = max(fullest, *(shutil.disk_usage(disk).used >> 20 for disk in DISKS))
    # Now and then a restart frees room for a step or two.
    if now.get("rows_trained", 0) > rows + 50_000:
        rows, since = now["rows_trained"], rig.clock()
    if job.code or rig.clock() - since > 45:
        rig.conclude(
            True,
            f"the job has stood at {rows} rows for 45 s, after {len(now.get('timeline', []))} "
            f"replacements, with {fullest} of 500 MiB in use: {now.get('explanation')}",
        )
rig.conclude(
    False, f"it trained {rows - start} more rows, with at most {fullest} of 500 MiB in use"
)
