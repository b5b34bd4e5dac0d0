#!/usr/bin/python3
"""After a power cut, the agents come up half a minute before the share that holds --out.

The job must go on from its replicas, since it needs --out only for save points and at its end. In the
control the share is there in time.
"""

import os
import time

import rig
from rig import chains

ROWS = 100_000
rig.begin(300)
rig.apply_brake()
os.mkdir("share")
store = rig.Etcd().url
machines = rig.agents(store, 3)
options = ["--store", store, "--agents", 3, "--workers", 2, "--step-rows", 20]
words = ["train", *chains.write_night(ROWS), "--out", "share/model", *options]
job = rig.start(*words)
before = chains.await_training(store, "training", lambda now: now["rows_trained"] > 2000)
job.kill()  # The power cut takes the command too.
for machine in machines:
    chains.power_off(machine)
if not rig.CONTROL:
    rig.call("mount", "-t", "tmpfs", "empty", "share")
for number in range(3):
    rig.agent(store, f"agent{number}")
time.sleep(30)
if not rig.CONTROL:
    rig.call("umount", "-l", "share")
now = rig.until(lambda: chains.status(store), 30, "status")
rig.release_brake()
again = rig.run(*words, seconds=150)
exact = again.code == 0 and chains.holds_each_row_once("share/model", ROWS)
rig.conclude(
    now["state"] == "failed" or not exact,
    f"when the share came, the job was {now['state']} ({now['explanation']}). The repeated command "
    f"exited {again.code}, and began: {again.err.strip().splitlines()[:2]}; each row once: {exact}",
)
