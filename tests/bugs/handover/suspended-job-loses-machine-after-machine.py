#!/usr/bin/python3
"""While a job is suspended, every machine that it ran on dies, one by one, and a new one comes for
each. It must go on, and count every row once. --control loses none. --two runs it with two replicas."""

import shutil
import sys
import time

import rig
from rig import CONTROL, CannotJudge, main, until

ROWS, EPOCHS = 20000, 60


def case():
    rig.must("generate", "clicks", "--out", "g", "--rows", ROWS, "--test-rows", 2000)
    store = rig.Etcd().url
    rig.apply_brake()
    rig.agents(store, 1, "--roles", "master,worker", prefix="head")
    old = rig.agents(store, 3, "--roles", "server")
    count = ["train", "--data", "g/train", "--format", "criteo", "--model", "count"]
    count += ["--store", store, "--workers", 2, "--step-rows", 100, "--servers", 3]
    replicas = 2 if "--two" in sys.argv else 3
    job = rig.start(*count, "--out", "model", "--epochs", EPOCHS, "--replicas", replicas)
    rig.await_rows(store)
    urgent = rig.start(*count, "--out", "urgent", "--epochs", 50000, "--priority", 5)
    until(lambda: "suspended" in job.err or job.code is not None, 40, "the suspension", every=0.1)
    if job.code is not None:
        raise CannotJudge("the job ended before it was suspended: " + job.last)
    rig.release_brake()
    for i, agent in enumerate([] if CONTROL else old):
        rig.agents(store, 1, "--roles", "server", prefix=f"new{i}-")
        time.sleep(15)
        agent.kill()
        shutil.rmtree(rig.path(f"agent{i}"))
    rig.must("cancel", "--store", store)
    urgent.wait()
    end = time.monotonic() + 50
    while job.code is None and time.monotonic() < end:
        time.sleep(0.5)
    rows = job.code == 0 and rig.report("model")["rows_trained"]
    return rows != ROWS * EPOCHS, f"exit {job.code} with {rows} rows: {job.last}"


main(case)
