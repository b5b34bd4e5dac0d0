#!/usr/bin/python3
"""Power fails everywhere. The master's machine returns first, and 12 s later two of the three machines for
servers, one of them with an old disk. The third is gone for good. One sound disk is no proof, so a
continuation must take over after --give-up-after.
--control: the master's machine keeps its power.
"""

import os
import shutil
import signal
import time

import rig
from rig import chains

WAIT = 70
rig.begin(WAIT + 120)
rig.apply_brake()
store = rig.Etcd().url
hub = rig.agents(store, 1, "--roles", "master,worker", prefix="hub")
machines = rig.agents(store, 3, "--roles", "server", prefix="machine")
options = ["--store", store, "--agents", 4, "--workers", 2, "--step-rows", 20]
options += ["--give-up-after", "10s"]
job = rig.start("train", *chains.write_night(300_000), "--out", "model", *options)
chains.await_training(store)
paused = chains.family(machines[1].pid)
rig.signal_all(paused, signal.SIGSTOP)
shutil.copytree("machine1/servers", "backup")
rig.signal_all(paused, signal.SIGCONT)
time.sleep(2)
later = chains.await_training(store)["rows_trained"] + 2000
chains.await_training(store, test=lambda now: now["rows_trained"] > later)
chains.await_training(store, test=lambda now: now["degraded_shards"] == 0)

dark = machines if rig.CONTROL else machines + hub
rig.signal_all([pid for each in dark for pid in chains.family(each.pid)], signal.SIGSTOP)
for each in dark:
    chains.power_off(each)
shutil.rmtree("machine1/servers")
os.rename("backup", "machine1/servers")
if not rig.CONTROL:
    rig.agent(store, "hub0", "--roles", "master,worker")
time.sleep(12)
for name in ("machine0", "machine1", "spare"):
    rig.agent(store, name, "--roles", "server")

if rig.wait_for(lambda: chains.last_continuation(job) or job.code is not None, WAIT):
    rig.conclude(False, chains.last_continuation(job) or job.last)
said = chains.await_training(store, "a status")["explanation"]
if "has no primary" not in said:
    rig.give_up(f"the shard is not lost: {said}")
rig.conclude(True, f"nothing has moved for {WAIT} s: {said}")
