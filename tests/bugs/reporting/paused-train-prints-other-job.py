#!/usr/bin/python3
"""A `train --json --store` is paused while its job ends and the next job for that --out publishes.
What it prints must be its own job's report. --control does not pause it."""

import json
import os
import re
import signal

import rig
from rig import CONTROL, main


def case():
    rig.days(2, 100000)
    store = rig.Etcd().url
    rig.agents(store, 3)
    common = ["--format", "criteo", "--init", "model", "--out", "model", "--store", store, "--json"]
    first = rig.start("train", "--data", "days/1/train", *common, "--workers", 2, "--step-rows", 10)
    rig.await_rows(store)
    job = re.search(r"Starting job (\w+)", first.err)[1]
    if not CONTROL:
        first.send_signal(signal.SIGSTOP)
    rig.must("train", "--data", "days/2/train", *common)
    first.send_signal(signal.SIGCONT)
    if first.wait() != 0:
        return False, f"the first command exited {first.code}: {first.last}"
    printed = json.loads(first.out)
    data = os.path.relpath(printed["inputs"]["data"][0], rig.FOLDER)
    return printed["model"]["job"]["id"] != job, (
        f"the command for days/1/train (job {job}) exited 0 and printed version "
        f"{printed['version']}, of job {printed['model']['job']['id']} on {data}"
    )


main(case)
