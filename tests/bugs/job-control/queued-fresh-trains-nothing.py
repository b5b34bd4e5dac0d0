#!/usr/bin/python3
"""`train --fresh` waits in the queue behind another job for the same --out. When that job starts, the
command forgets its --fresh, exits 0 without training, and the other job then replaces the model.
--control: the job ahead has another --out."""

import json

import rig
from rig import CONTROL, main, until


def case():
    rig.days(2, 20000)
    store = rig.Etcd().url
    rig.agents(store, 3)

    def train(day, out, *more):
        where = ["--format", "criteo", "--model", "count", "--store", store, "--out", out]
        return ["train", "--data", f"days/{day}/train", *where, *more]

    rig.must(*train(1, "m"))
    busy = rig.start(*train(2, "busy", "--epochs", 1000, "--step-rows", 50))
    until(lambda: "Starting job" in busy.err, 40, "the busy job", every=0.1)
    ahead = rig.start(*train(2, "other" if CONTROL else "m"))
    until(lambda: "Queued" in ahead.err, 40, "the queue", every=0.1)
    fresh = rig.start(*train(1, "m", "--fresh"))
    until(lambda: "Queued" in fresh.err, 40, "the queue", every=0.1)
    rig.must("cancel", "--store", store)
    ahead.wait()
    fresh.wait()
    report = rig.report("m")
    held = "day 2" if "days/2/" in json.dumps(report) else "day 1"
    return fresh.code == 0 and "Starting job" not in fresh.err, (
        f"train --data days/1/train --fresh exited {fresh.code} ('{fresh.last}'); "
        f"m is at version {report['version']}, trained on {held}"
    )


main(case)
