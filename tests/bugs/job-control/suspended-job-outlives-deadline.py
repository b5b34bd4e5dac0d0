#!/usr/bin/python3
"""A suspended job without its command ignores its deadline, and blocks its `--out`.
--control: the first job's command keeps running."""

import signal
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
    store, _ = cluster()
    due = time.monotonic() + 25
    low = begin(store, "low", "--deadline", "25s")
    if not CONTROL:
        low.send_signal(signal.SIGINT)
    begin(store, "urgent", "--priority", 5)
    if "suspended" not in [job["state"] for job in rig.ask("jobs", store)]:
        raise CannotJudge("the deadline passed before the suspension")
    time.sleep(max(due + 3 - time.monotonic(), 0))
    following = rig.start(*count(store, "low", "--priority", 9, data="g/test"))
    end = time.monotonic() + 12
    while time.monotonic() < end and "Starting job" not in following.err:
        time.sleep(0.2)
    listed = [job["state"] for job in rig.ask("jobs", store)]
    return (
        "Starting job" not in following.err,
        f"past the deadline, jobs are {listed}; the next night: {following.last}",
    )


main(case)
