#!/usr/bin/python3
"""Three agents of 400 MiB, and four workers with large steps. The job must be refused or train.
--control asks for three workers."""

import time

import rig
from rig import CONTROL, main


def case():
    rig.must("generate", "clicks", "--out", "g", "--rows", 40000, "--test-rows", 2000)
    store = rig.Etcd().url
    rig.agents(store, 3, "--memory", 400 << 20)
    command = ["train", "--data", "g/train", "--format", "criteo", "--weights", 100000]
    command += ["--out", "model", "--store", store, "--accept", "all", "--servers", 3]
    job = rig.start(*command, "--step-rows", 524288, "--workers", 3 if CONTROL else 4)
    status, end = {}, time.monotonic() + 40
    while job.code is None and time.monotonic() < end:
        status = rig.ask("status", store) or status
        time.sleep(0.5)
    if job.code is None:
        return True, f"accepted, and {status['rows_trained']} rows: {status['explanation']}"
    return job.code != 0 and "Starting" in job.err, f"train exited {job.code}: {job.last}"


main(case)
