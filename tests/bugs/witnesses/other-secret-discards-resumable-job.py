#!/usr/bin/python3
"""A job is cancelled, and can be resumed. Somebody with another secret starts more agents than the cluster
has on the same etcd, and trains without --fresh. The first job must still resume afterwards. That
command used to delete the list of jobs.

--control: the other secret has three agents, and its command is refused."""

import os
import time

import rig
from rig import restores

rig.begin(200)
rig.apply_brake()
store = rig.Etcd().url
rig.agents(store, 3)
night = restores.night("night", 200_000, store)
command = rig.start(*night)
job = restores.await_training(store, rows=10000)["job"]
rig.must("cancel", "--store", store)
command.wait(30)

rig.write("other-secret", os.urandom(32).hex())
os.chmod("other-secret", 0o600)
other = {"NIGHTJAR_SECRET_FILE": rig.path("other-secret")}
agent = [rig.NIGHTJAR, "agent", "--store", store, "--cores", 1, "--state"]
others = [rig.spawn([*agent, rig.path(f"other{n}")], other) for n in range(3 if rig.CONTROL else 4)]
time.sleep(8)
small = ["theirs" if word == "model" else word for word in restores.night("small", 200, store)]
theirs = rig.run(*small, env={**rig.ENV, **other})
for each in others:
    rig.stop(each)
time.sleep(5)

again = rig.start(*night)
rig.until(lambda: again.code is not None or ": workers " in again.err, 60, "the job's command")
line = next((line for line in again.err.splitlines() if ": workers " in line), again.last)
rig.conclude(
    f"Resuming job {job}" not in line,
    f"the other secret's train exited {theirs.code}. The command of job {job} then said: {line}",
)
