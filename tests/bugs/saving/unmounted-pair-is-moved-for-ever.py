#!/usr/bin/python3
"""A job has --replicas 2, and the machines of its servers have not mounted --out.

Two sound machines are idle, so it must publish (save-points.md).
--control: --replicas 3. Needs root and etcd."""

import rig
from rig import chains

rig.begin(200)
rig.apply_brake()
count, store = 3 if rig.CONTROL else 2, rig.Etcd().url
rig.write("share/.keep", "")
rig.agents(store, 1, "--roles", "master,worker", prefix="hub")
for number in range(count):
    chains.agent_without("share", store, f"late{number}", "--roles", "server")
options = ["--store", store, "--agents", count + 1, "--workers", 2, "--step-rows", 20]
options += ["--servers", count, "--replicas", count, "--out", rig.path("share/model")]
job = rig.start("train", *chains.write_night(100_000), *options)
chains.await_training(store)
rig.agents(store, 2, "--roles", "server", prefix="sound")
rig.release_brake()
if rig.wait_for(lambda: job.code is not None, 90):
    rig.conclude(job.code != 0, f"the job exited {job.code}: {job.last}")
now = chains.status(store)
attempts = [server["attempt"] for server in now["servers"]]
rig.conclude(
    True, f"after 90 s the job is {now['state']}, and its servers' attempts are {attempts}"
)
