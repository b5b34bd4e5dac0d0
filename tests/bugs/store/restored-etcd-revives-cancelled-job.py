#!/usr/bin/python3
"""A suspended job is cancelled. etcd is then restored from a snapshot made during the suspension, and the job publishes
with no command given. --control: the snapshot is made after the cancellation."""

import json
import os
import time

from rig.operator_rig import CONTROL, Etcd, must, run, start, status, until, verdict

run("generate", "clicks", "--out", "logs", "--rows", 200000, "--test-rows", 1000, need=True)
etcd = Etcd()
etcd.agents(3)
store = ["--store", etcd.url]
train = "train --data logs/train --format criteo --model count --workers 2 --step-rows 200".split()
# So many epochs outlast the submission that suspends it.
first = start(*train, "--out", "m", "--epochs", 10, "--agents", 3, *store)
must(lambda: status(*store).get("rows_trained"), 40, "training")
start(*train, "--out", "other", "--epochs", 50, "--priority", 1, *store)


def jobs_that_are(*states):
    jobs = json.loads(run("jobs", "--all", "--json", *store).stdout or "[]")
    return [job["job"] for job in jobs if job["state"] in states]


job = must(lambda: jobs_that_are("suspended"), 30, "suspension")[0]
must(lambda: status(*store).get("rows_trained"), 40, "training")
if not CONTROL:
    etcd.save("snapshot")
run("cancel", job, *store, need=True)
if first.wait(20) != 130:
    verdict(2, "could not judge: the command did not hear of the cancellation")
if CONTROL:
    etcd.save("snapshot")
time.sleep(3)
etcd.restore("snapshot")
until(lambda: os.path.exists("m/report.json"), 30)
must(lambda: job in jobs_that_are("failed", "cancelled", "succeeded"), 150, "end of the job", 0.3)
if os.path.exists("m/report.json"):
    verdict(1, f"job {job} was cancelled, and has published")
verdict(0, "the cancelled job published nothing")
