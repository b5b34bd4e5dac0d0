#!/usr/bin/python3
"""`cancel --owner` does not find its suspended job, and advises ending the other owner's.
--control: nobody suspends the job."""

import rig
from rig import CONTROL, main, until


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
    begin(store, "low", "--owner", "alice")
    own = rig.ask("jobs", store)[0]["job"]
    if not CONTROL:
        begin(store, "urgent", "--owner", "bob", "--priority", 5)
    cancel = rig.run("cancel", "--store", store, "--owner", "alice")
    left = own in [job["job"] for job in rig.ask("jobs", store)]
    return (
        left and own not in cancel.err,
        f"exit {cancel.code}: {cancel.last or cancel.out.strip()}",
    )


main(case)
