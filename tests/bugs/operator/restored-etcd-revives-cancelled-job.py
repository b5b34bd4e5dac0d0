#!/usr/bin/python3
"""A suspended job is cancelled. etcd is then restored from a snapshot made during the suspension, and the job publishes
with no command given. --control: the snapshot is made after the cancellation."""

import json
import os
import time

from rig import CONTROL, Etcd, must, run, start, status, until, verdict

run("generate", "clicks", "--out", "logs", "--rows", 200000, "--test-rows", 1000, need=True)
etcd = Etcd()
etcd.agents(3)
store = ["--store", etcd.url]
train = "train --data logs/train --format criteo --model count --workers 2 --step-rows 200".split()
first = start(*train, "--out", "m", "--agents", 3, *store)
must(lambda: status(*store).get("rows_trained"), 40, "training")
start(*train, "--out", "other", "--epochs", 50, "--priority", 1, *store)


def suspended():
    jobs = json.loads(run("jobs", "--json", *store, need=True).stdout)
    return [job["job"] for job in jobs if job["state"] == "suspended"]


job = must(suspended, 30, "suspension")[0]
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
if until(lambda: os.path.exists("m/report.json"), 30):
    verdict(1, f"job {job} was cancelled, and has published")
verdict(0, "the cancelled job published nothing")
