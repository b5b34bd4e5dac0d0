#!/usr/bin/python3
"""A running job has --out URL. Its owner gives --fresh with --out URL/, the same folder. That must
replace the running job, as it does for a path with a slash. --control leaves the slash out."""

import signal

import rig
from rig import CONTROL, free_port, main, until


def case():
    rig.days(1, 100000)
    port = free_port()
    web = rig.spawn([rig.STORAGE_SH, rig.path("web"), f"127.0.0.1:{port}"])
    try:
        store = rig.Etcd().url
        rig.agents(store, 3)
        out = f"http://127.0.0.1:{port}/models/clicks"
        common = ["train", "--data", "days/1/train", "--format", "criteo", "--store", store]
        rig.start(*common, "--out", out, "--workers", 2, "--step-rows", 1)
        rig.await_rows(store)
        p = rig.start(*common, "--out", out + ("" if CONTROL else "/"), "--fresh")
        until(lambda: "Queued" in p.err or "Starting job" in p.err, 40, "an answer", every=0.1)
        return "Queued" in p.err, p.last
    finally:
        web.send_signal(signal.SIGTERM)
        web.wait()


main(case)
