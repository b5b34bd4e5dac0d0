#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""LOSS. A plain `train` under another secret discards a cluster's resumable job, if it brings more agents.

A job is cancelled for a while, and is listed as resumable. Somebody with a secret of their own starts
four agents on the same etcd and default prefix, beside the cluster's three, and trains a small job
without --fresh. A change of secret that has reached most agents looks the same. That command is not
refused: it deletes the list of jobs, and says nothing of it. Once those agents are gone, the first
job's command starts a new job from the first row, although all nine replicas are still on the disks.
If an older job is still running and the newest has ended, the list is deleted too, and the running
job's command exits 1 with "the store is older than the servers' state".

It breaks docs/reference/network-and-store.md: "Without the secret, train and cancel are refused", and
docs/reference/jobs.md, by which a cancelled or failed job resumes. The program means to guard this: for
a newest job that has not ended it answers "To discard that job, use --fresh".

The cause: JobStore::DiscardCurrent in src/cluster/store/job_store.cc asks only whether the list's first
record has ended. It overlooks jobs that can be resumed, and all earlier records, even running ones.
CheckMaySubmit in src/cli/submit/offer.cc lets the command get there if most agents have its secret.

The cure that I would try is to demand --fresh if any listed job is unfinished or needs its replicas.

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
