#!/usr/bin/python3
"""A job is resized and makes newer save points, and the one that it started from is deleted. Later one
machine pauses for 15 s, while the two others come back with empty disks and cannot load that base.

The paused server has every update, so the job must wait for it and lose nothing.
In the control the base stays.
"""

import shutil
import signal
import time

import rig
from rig import chains

rig.begin(240)
rig.apply_brake()
storage = rig.S3()
store = rig.Etcd().url
rig.agents(store, 1, "--roles", "master,worker", prefix="hub")
machines = rig.agents(store, 3, "--roles", "server", prefix="machine")
options = ["--store", store, "--agents", 4, "--workers", 2, "--step-rows", 20, "--servers", 6]
options += ["--save-every", "5s", "--out", "s3://bucket/model"]
job = rig.start("train", *chains.write_night(600_000), *options)
chains.await_training(store)
rig.must("resize", "--store", store, "--servers", 3)
number = chains.await_training(store)["save_point"]["number"]
base = [key for key in storage.objects if f"-save{number}-" in key]
chains.await_training(store, "a save point", lambda now: now["save_point"]["job"] == now["job"])
for key in [] if rig.CONTROL else base:
    del storage.objects[key]
time.sleep(3)
before = chains.await_training(store, "all replicas", lambda now: now["degraded_shards"] == 0)

paused = chains.family(machines[0].pid)
rig.signal_all(paused, signal.SIGSTOP)
for n in (1, 2):
    chains.power_off(machines[n])
for n in (1, 2):
    shutil.rmtree(f"machine{n}/servers")
    rig.agent(store, f"machine{n}", "--roles", "server")
time.sleep(15)
rig.signal_all(paused, signal.SIGCONT)
later = before["rows_trained"] + 10_000
after = chains.await_training(store, "more training", lambda now: now["rows_trained"] > later)
given_up = [line for line in job.err.splitlines() if "has failed" in line]
rig.conclude(after["job"] != before["job"], given_up[0] if given_up else "the job went on")
