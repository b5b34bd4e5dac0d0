#!/usr/bin/python3
"""Power fails on all six machines for servers, and returns after 70 s. Three boot 8 s after the others.

With at least half of its machines silent, the job must wait five minutes, also for the later three.
In the control all six boot together.
"""

import time
from pathlib import Path

import rig
from rig import chains

rig.begin(240)
rig.apply_brake()
store = rig.Etcd().url
rig.agents(store, 1, "--roles", "master,worker", prefix="hub")
machines = rig.agents(store, 6, "--roles", "server", prefix="machine")
options = ["--store", store, "--agents", 7, "--workers", 2, "--step-rows", 20, "--servers", 6]
job = rig.start("train", *chains.write_night(400_000), "--out", "model", *options)
before = chains.await_training(store, "all replicas", lambda now: now["degraded_shards"] == 0)
names = [Path(server["state_dir"]).parents[2].name for server in before["servers"]]
late = {names[server] for server in before["shards"][0]["in_sync"]}

for machine in machines:
    chains.power_off(machine)
time.sleep(70)
print(chains.status(store).get("explanation"))
for name in set(names) - late:
    rig.agent(store, name, "--roles", "server")
time.sleep(0 if rig.CONTROL else 8)
for name in late:
    rig.agent(store, name, "--roles", "server")

later = before["rows_trained"] + 15_000
after = chains.await_training(store, "more training", lambda now: now["rows_trained"] > later)
rig.conclude(after["job"] != before["job"], chains.last_continuation(job) or "the job went on")
