#!/usr/bin/python3
"""A job that was resized from two servers to three must survive the loss of one machine.

It starts with default options on two machines for servers, so it has two replicas. In a ring of three
such servers, a lost one would need a third machine, so the resize must spread the replicas, as `train`
does for `--servers 3 --replicas 2`. That job is the control.
"""

import time

import rig
from rig import chains

ROWS = 300_000
rig.begin(200)
rig.apply_brake()
store = rig.Etcd().url
rig.agents(store, 1, "--roles", "master,worker", prefix="hub")
machines = rig.agents(store, 3 if rig.CONTROL else 2, "--roles", "server", prefix="first")
shape = ["--servers", 3, "--replicas", 2] if rig.CONTROL else []
options = ["--out", "model", "--store", store, "--workers", 2, "--step-rows", 20]
job = rig.start("train", *chains.write_night(ROWS), *options, *shape)
chains.await_training(store)

if not rig.CONTROL:
    machines += rig.agents(store, 1, "--roles", "server", prefix="later")
    resize = rig.run("resize", "--store", store, "--servers", 3)
    if resize.code != 0:
        rig.conclude(False, f"the resize was refused: {resize.last}")
chains.await_training(store, "three shards", lambda now: len(now["shards"]) == 3)
time.sleep(3)

chains.power_off(machines[-1])
time.sleep(3)
took = rig.seconds_until_all_advance(lambda: chains.status(store), 80)
if took is None:
    why = chains.status(store).get("explanation")
    rig.conclude(True, f"no task advanced in 80 s after one of three machines was lost: {why}")
rig.release_brake()
exact = job.wait(90) == 0 and chains.holds_each_row_once("model", ROWS)
rig.conclude(not exact, f"the job went on after {took + 3:.0f} s; each row once: {exact}")
