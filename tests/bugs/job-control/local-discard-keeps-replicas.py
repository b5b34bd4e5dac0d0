#!/usr/bin/python3
"""`cancel --discard` on a local cluster must delete the job's replicas. --control does it on agents."""

import glob
import os
import time

import rig
from rig import CONTROL, main


def case():
    rig.days(1, 100000)
    where = ["--state", rig.path("state")]
    if CONTROL:
        where = ["--store", rig.Etcd().url]
        rig.agents(where[1], 3)
    p = rig.start(
        "train",
        "--data",
        "days/1/train",
        "--format",
        "criteo",
        "--out",
        "model",
        *where,
        "--workers",
        2,
        "--step-rows",
        5,
    )
    rig.await_rows(where[1], 10000)
    said = rig.must("cancel", *where, "--discard").out.strip()
    p.wait()
    time.sleep(5)
    left = sum(
        os.path.getsize(f)
        for f in glob.glob(rig.path("*", "servers", "**"), recursive=True)
        if os.path.isfile(f)
    )
    return (
        left > 0,
        f"cancel said '{said}', train said '{p.last}', and {left} bytes of replicas remain",
    )


main(case)
