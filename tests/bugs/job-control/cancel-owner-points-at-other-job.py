#!/usr/bin/python3
"""`cancel --owner` does not find its suspended job, and advises ending the other owner's.
--control: nobody suspends the job."""

from rig.jobs_rig import CONTROL, main, until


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


def cluster(rig):
    rig.must("generate", "clicks", "--out", "g", "--rows", 100000, "--test-rows", 2000)
    store = "etcd://" + rig.etcd()[0]
    return store, rig.agents(store, 3)


def begin(rig, store, out, *more):
    """Starts a long job, and waits until it has saved steps."""
    job = rig.start(*count(store, out, "--epochs", 1000, *more))
    until("the job's start", lambda: "Starting job" in job.err)
    rig.await_rows(store)
    return job


def case(rig):
    store, _ = cluster(rig)
    begin(rig, store, "low", "--owner", "alice")
    own = rig.ask("jobs", store)[0]["job"]
    if not CONTROL:
        begin(rig, store, "urgent", "--owner", "bob", "--priority", 5)
    cancel = rig.run("cancel", "--store", store, "--owner", "alice")
    left = own in [job["job"] for job in rig.ask("jobs", store)]
    return (
        left and own not in cancel.err,
        f"exit {cancel.code}: {cancel.last or cancel.out.strip()}",
    )


main(case)
