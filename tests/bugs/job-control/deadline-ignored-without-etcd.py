#!/usr/bin/python3
"""etcd goes away while `train --deadline 10s` follows its job. The command must exit 1 at its deadline.
--control leaves etcd up."""

import time

import rig
from rig import CONTROL, main


def case():
    rig.days(1, 100000)
    etcd = rig.Etcd()
    store = etcd.url
    rig.agents(store, 3)
    start = time.monotonic()
    p = rig.start(
        "train",
        "--data",
        "days/1/train",
        "--format",
        "criteo",
        "--out",
        "model",
        "--store",
        store,
        "--workers",
        2,
        "--step-rows",
        5,
        "--epochs",
        100,
        "--deadline",
        "10s",
    )
    rig.await_rows(store)
    if not CONTROL:
        etcd.members[0].kill()
    while p.code is None and time.monotonic() < start + 70:
        time.sleep(0.2)
    took = time.monotonic() - start
    state = "still ran" if p.code is None else f"had exited {p.code}"
    return (
        p.code is None,
        f"{took:.0f} s after its start, the command with --deadline 10s {state}: {p.last}",
    )


main(case)
