#!/usr/bin/python3
"""A running job has --out URL. Its owner gives --fresh with --out URL/, the same folder. That must
replace the running job, as it does for a path with a slash. --control leaves the slash out."""

import os
import signal

from rig.jobs_rig import CONTROL, free_port, main, until


def case(r):
    r.days(1, 100000)
    port = free_port()
    web = r.spawn([os.path.abspath("deploy/storage.sh"), r.path("web"), f"127.0.0.1:{port}"])
    try:
        store = "etcd://" + r.etcd()[0]
        r.agents(store, 3)
        out = f"http://127.0.0.1:{port}/models/clicks"
        common = ["train", "--data", "days/1/train", "--format", "criteo", "--store", store]
        r.start(*common, "--out", out, "--workers", 2, "--step-rows", 1)
        r.await_rows(store)
        p = r.start(*common, "--out", out + ("" if CONTROL else "/"), "--fresh")
        until("an answer", lambda: "Queued" in p.err or "Starting job" in p.err)
        return "Queued" in p.err, p.last
    finally:
        web.signal(signal.SIGTERM)
        web.wait()


main(case)
