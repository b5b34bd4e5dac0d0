#!/usr/bin/python3
"""A job is cancelled, and the secret is replaced between jobs. Another job for the same --out then
succeeds. The first one's replicas could be another cluster's, so each agent must keep and name them.
--control keeps the secret, and they must be freed."""

import glob
import os

from rig import (
    CONTROL,
    Etcd,
    allow_commands,
    days,
    end,
    must,
    start,
    status,
    stop,
    until,
    wait_for,
)

allow_commands(150)

days(1, 200000, "logs", 20000)
etcd = Etcd()
agents = etcd.agents(3)
where = ["--store", etcd.url]
train = ["train", "--data", "logs/1/train", "--format", "criteo", "--out", "m", *where]
job = start(*train, "--step-rows", 20, "--epochs", 50)
until(lambda: status(*where).get("rows_trained"), 60, "training", every=0.05)
must("cancel", *where)
job.wait(60)
for agent in agents:
    stop(agent)
old = glob.glob("a?/servers/*") or end(2, "could not judge: no replicas")
if not CONTROL:
    os.remove("secret")
agents = etcd.agents(3)
must(*train, *([] if CONTROL else ["--fresh"]))  # The cancelled job could still be resumed.
if CONTROL:
    freed = wait_for(lambda: not any(map(os.path.exists, old)), 30)
    end(int(not freed), f"freed: {bool(freed)}")
named = wait_for(lambda: all(any(f"{f} takes" in a.err for a in agents) for f in old), 30)
kept = all(map(os.path.exists, old))
end(int(not (named and kept)), f"named: {bool(named)}; kept: {kept}")
