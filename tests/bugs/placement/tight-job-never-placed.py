#!/usr/bin/python3
"""Three of four agents have memory for a server or a worker, and the fourth for a server or two
workers. Two workers fit only if the servers leave that one alone. The job must be refused or train.
--control gives every agent memory for both."""

import time

import rig
from rig import CONTROL, main


def case():
    rig.must("generate", "clicks", "--out", "g", "--rows", 20000, "--test-rows", 2000)
    store = rig.Etcd().url
    spare = 200 if CONTROL else 0
    rig.agents(store, 3, "--memory", (110 + spare) << 20)
    # Servers avoid the master's machine, so they would take this one.
    rig.agents(
        store, 1, "--memory", (140 + spare) << 20, "--roles", "server,worker", prefix="large"
    )
    command = ["train", "--data", "g/train", "--format", "criteo", "--weights", 9000000]
    command += ["--out", "model", "--store", store, "--accept", "all", "--agents", 4]
    job = rig.start(*command, "--servers", 3, "--workers", 2)
    status, end = {}, time.monotonic() + 40
    while job.code is None and time.monotonic() < end:
        status = rig.ask("status", store) or status
        time.sleep(0.5)
    if job.code is None:
        return True, f"accepted, and {status['rows_trained']} rows: {status['explanation']}"
    return job.code != 0 and "Starting" in job.err, f"train exited {job.code}: {job.last}"


main(case)
