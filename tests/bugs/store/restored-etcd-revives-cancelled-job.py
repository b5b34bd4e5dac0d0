#!/usr/bin/python3
"""A suspended job is cancelled. etcd is then restored from a snapshot made during the suspension, and the job publishes
with no command given. --control: the snapshot is made after the cancellation."""

import json
import os
import time

from rig import (
    CONTROL,
    Etcd,
    allow_commands,
    apply_brake,
    await_successor,
    end,
    must,
    release_brake,
    run,
    start,
    status,
    until,
    wait_for,
)

allow_commands(150)

must("generate", "clicks", "--out", "logs", "--rows", 200000, "--test-rows", 1000)
etcd = Etcd()
apply_brake()
etcd.agents(3)
store = ["--store", etcd.url]
train = "train --data logs/train --format criteo --model count --workers 2 --step-rows 200".split()
# So many epochs outlast the submission that suspends it.
first = start(*train, "--out", "m", "--epochs", 10, "--agents", 3, *store)
until(lambda: status(*store).get("rows_trained"), 40, "training", every=0.05)
start(*train, "--out", "other", "--epochs", 50, "--priority", 1, *store)


def jobs_that_are(*states):
    jobs = json.loads(run("jobs", "--all", "--json", *store).stdout or "[]")
    return [job["job"] for job in jobs if job["state"] in states]


job = until(lambda: jobs_that_are("suspended"), 30, "suspension", every=0.05)[0]
await_successor(etcd.url, job)
if not CONTROL:
    etcd.save("snapshot")
must("cancel", job, *store)
release_brake()
if first.wait(20) != 130:
    end(2, "could not judge: the command did not hear of the cancellation")
if CONTROL:
    etcd.save("snapshot")
time.sleep(3)
etcd.restore("snapshot")
wait_for(lambda: os.path.exists("m/report.json"), 30)
until(
    lambda: job in jobs_that_are("failed", "cancelled", "succeeded"),
    150,
    "end of the job",
    every=0.3,
)
if os.path.exists("m/report.json"):
    end(1, f"job {job} was cancelled, and has published")
end(0, "the cancelled job published nothing")
