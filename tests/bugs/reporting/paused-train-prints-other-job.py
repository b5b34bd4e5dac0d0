#!/usr/bin/python3
"""A `train --json --store` is paused while its job ends and the next job for that --out publishes.
What it prints must be its own job's report. --control does not pause it."""

import json
import os
import re
import signal

from rig.jobs_rig import CONTROL, main


def case(r):
    r.days(2, 100000)
    store = "etcd://" + r.etcd()[0]
    r.agents(store, 3)
    common = ["--format", "criteo", "--init", "model", "--out", "model", "--store", store, "--json"]
    first = r.start("train", "--data", "days/1/train", *common, "--workers", 2, "--step-rows", 10)
    r.await_rows(store)
    job = re.search(r"Starting job (\w+)", first.err)[1]
    if not CONTROL:
        first.signal(signal.SIGSTOP)
    r.must("train", "--data", "days/2/train", *common)
    first.signal(signal.SIGCONT)
    if first.wait() != 0:
        return False, f"the first command exited {first.code}: {first.last}"
    printed = json.loads(first.out)
    data = os.path.relpath(printed["inputs"]["data"][0], r.dir)
    return printed["model"]["job"]["id"] != job, (
        f"the command for days/1/train (job {job}) exited 0 and printed version "
        f"{printed['version']}, of job {printed['model']['job']['id']} on {data}"
    )


main(case)
