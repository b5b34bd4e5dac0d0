#!/usr/bin/python3
"""A cancelled job's command is queued again, and then the same command with --fresh. The --fresh one must not
exit 0 with the old job's model. --control queues only the --fresh one."""

import re

from rig.jobs_rig import CONTROL, main, until


def case(r):
    r.days(2, 100000)
    store = "etcd://" + r.etcd()[0]
    r.agents(store, 3)
    common = ["--format", "criteo", "--store", store, "--workers", 2, "--step-rows", 10]
    command = ["train", "--data", "days/1/train", "--out", "model", *common]
    p = r.start(*command)
    r.await_rows(store, 20000)
    old = re.search(r"Starting job (\w+)", p.err)[1]
    r.must("cancel", old, "--store", store)
    p.wait()
    r.start("train", "--data", "days/2/train", "--out", "other", *common)
    until("the other job", lambda: r.ask("jobs", store))
    r.await_rows(store)
    if not CONTROL:
        retry = r.start(*command)
        until("the queue", lambda: "Queued" in retry.err)
    fresh = r.run(*command, "--fresh", seconds=150)
    job = (r.report("model") or {}).get("model", {}).get("job", {}).get("id")
    return fresh.code == 0 and job == old, (
        f"train --fresh exited {fresh.code}; the model is that of {'the old' if job == old else 'a new'} job"
    )


main(case)
