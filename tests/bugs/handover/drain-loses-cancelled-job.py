#!/usr/bin/python3
"""A job with two replicas is cancelled, and then every machine is drained and replaced. The same
command must resume it, and count every row once. --control replaces no machine."""

import shutil
import signal

import rig
from rig import CONTROL, CannotJudge, main

ROWS, EPOCHS = 20000, 40


def case():
    rig.must("generate", "clicks", "--out", "g", "--rows", ROWS, "--test-rows", 2000)
    store = rig.Etcd().url
    rig.apply_brake()
    agents = rig.agents(store, 3)
    command = ["train", "--data", "g/train", "--format", "criteo", "--model", "count"]
    command += ["--out", "model", "--store", store, "--workers", 2, "--step-rows", 100]
    command += ["--servers", 3, "--replicas", 2, "--epochs", EPOCHS]
    job = rig.start(*command)
    rig.await_rows(store)
    rig.must("cancel", "--store", store)
    if job.wait() == 0:
        raise CannotJudge("the job ended before it was cancelled")
    rig.release_brake()
    for i, agent in enumerate([] if CONTROL else agents):
        rig.agents(store, 1, "--roles", "master,server,worker", prefix=f"new{i}-")
        agent.send_signal(signal.SIGTERM)
        if agent.wait() != 0:
            raise CannotJudge("a drain failed: " + agent.last)
        shutil.rmtree(rig.path(f"agent{i}"))
    again = rig.run(*command, "--deadline", "40s")
    rows = again.code == 0 and rig.ask("status", store)["rows_trained"]
    return (
        rows != ROWS * EPOCHS or "Resuming" not in again.err,
        f"the command exited {again.code} with {rows} rows: {again.last}",
    )


main(case)
