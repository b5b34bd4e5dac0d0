#!/usr/bin/python3
"""A job is cancelled, and the secret is replaced between jobs. Another job for the same --out then
succeeds, which should free the first one's replicas."""

import glob
import os

from rig import (
    CONTROL,
    Etcd,
    allow_commands,
    days,
    end,
    must,
    run,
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
etcd.agents(3)
must(*train)
freed = wait_for(lambda: not any(map(os.path.exists, old)), 30)
discard = run("cancel", os.path.basename(old[0]), "--discard", *where)
freed = freed or wait_for(lambda: not any(map(os.path.exists, old)), 10)
end(int(not freed), f"freed: {bool(freed)}; cancel --discard said: {discard.last}")
