#!/usr/bin/python3
"""A cancelled job's command is queued again, and then the same command with --fresh. The --fresh one must not
exit 0 with the old job's model. --control queues only the --fresh one."""

import re

import rig
from rig import CONTROL, main, until


def case():
    rig.days(2, 100000)
    store = rig.Etcd().url
    rig.agents(store, 3)
    common = ["--format", "criteo", "--store", store, "--workers", 2, "--step-rows", 10]
    command = ["train", "--data", "days/1/train", "--out", "model", *common]
    p = rig.start(*command)
    rig.await_rows(store, 20000)
    old = re.search(r"Starting job (\w+)", p.err)[1]
    rig.must("cancel", old, "--store", store)
    p.wait()
    rig.start("train", "--data", "days/2/train", "--out", "other", *common)
    until(lambda: rig.ask("jobs", store), 40, "the other job", every=0.1)
    rig.await_rows(store)
    if not CONTROL:
        retry = rig.start(*command)
        until(lambda: "Queued" in retry.err, 40, "the queue", every=0.1)
    fresh = rig.run(*command, "--fresh", seconds=150)
    job = (rig.report("model") or {}).get("model", {}).get("job", {}).get("id")
    return fresh.code == 0 and job == old, (
        f"train --fresh exited {fresh.code}; the model is that of {'the old' if job == old else 'a new'} job"
    )


main(case)
