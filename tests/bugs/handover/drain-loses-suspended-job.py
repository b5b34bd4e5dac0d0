#!/usr/bin/python3
"""A drain leaves a suspended job's replicas behind, and the job is lost.
--control: the same two drains while the job runs, before it is suspended."""

import signal
import sys
import time

import rig
from rig import CONTROL, CannotJudge, main, until


def count(store, out, *more, data="g/train"):
    return [
        "train",
        "--data",
        data,
        "--format",
        "criteo",
        "--model",
        "count",
        "--out",
        out,
        "--store",
        store,
        "--workers",
        3,
        "--step-rows",
        200,
        *more,
    ]


def cluster():
    rig.must("generate", "clicks", "--out", "g", "--rows", 100000, "--test-rows", 2000)
    store = rig.Etcd().url
    return store, rig.agents(store, 3)


def begin(store, out, *more):
    """Starts a long job, and waits until it has saved steps."""
    job = rig.start(*count(store, out, "--epochs", 1000, *more))
    until(lambda: "Starting job" in job.err, 40, "the job's start", every=0.1)
    rig.await_rows(store)
    return job


def case():
    store, agents = cluster()
    low = begin(store, "low")

    def replace_two_machines():
        for i in range(2):
            rig.agents(store, 1, prefix=f"new{i}-")
            agents[i].send_signal(signal.SIGTERM)
            if agents[i].wait() != 0:
                raise CannotJudge("a drain failed: " + agents[i].last)
            time.sleep(2)

    if CONTROL:
        replace_two_machines()
    urgent = begin(store, "urgent", "--priority", 5)
    if not CONTROL:
        replace_two_machines()
    rig.must("cancel", "--store", store)
    urgent.wait()
    first, end = None, time.monotonic() + 35
    while time.monotonic() < end and low.code is None:
        status = rig.ask("status", store)
        if status and status["job"] in low.err and status["state"] == "running":
            first = first or status["rows_trained"]
            if status["rows_trained"] > first + 300000:
                return False, "the suspended job trains again"
        time.sleep(0.5)
    if "--to-the-end" in sys.argv:
        low.wait(400)
    said = (
        low.last if low.code is not None else rig.run("status", "--store", store).out.split("\n")[0]
    )
    return (
        True,
        f"after two clean drains the suspended job does not go on (exit {low.code}): {said}",
    )


main(case)
