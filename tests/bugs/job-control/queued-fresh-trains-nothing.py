#!/usr/bin/python3
"""`train --fresh` waits in the queue behind another job for the same --out. When that job starts, the
command forgets its --fresh, exits 0 without training, and the other job then replaces the model.
--control: the job ahead has another --out."""

import json

from rig.jobs_rig import CONTROL, main, until


def case(r):
    r.days(2, 20000)
    store = "etcd://" + r.etcd()[0]
    r.agents(store, 3)

    def train(day, out, *more):
        where = ["--format", "criteo", "--model", "count", "--store", store, "--out", out]
        return ["train", "--data", f"days/{day}/train", *where, *more]

    r.must(*train(1, "m"))
    busy = r.start(*train(2, "busy", "--epochs", 1000, "--step-rows", 50))
    until("the busy job", lambda: "Starting job" in busy.err)
    ahead = r.start(*train(2, "other" if CONTROL else "m"))
    until("the queue", lambda: "Queued" in ahead.err)
    fresh = r.start(*train(1, "m", "--fresh"))
    until("the queue", lambda: "Queued" in fresh.err)
    r.must("cancel", "--store", store)
    ahead.wait()
    fresh.wait()
    report = r.report("m")
    held = "day 2" if "days/2/" in json.dumps(report) else "day 1"
    return fresh.code == 0 and "Starting job" not in fresh.err, (
        f"train --data days/1/train --fresh exited {fresh.code} ('{fresh.last}'); "
        f"m is at version {report['version']}, trained on {held}"
    )


main(case)
