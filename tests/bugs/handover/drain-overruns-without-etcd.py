#!/usr/bin/python3
"""An agent with --drain-seconds 3 gets SIGTERM while etcd hangs. It must exit in about that time.
--control leaves etcd running."""

import signal
import time

import rig
from rig import CONTROL, main


def case():
    rig.days(1, 100000)
    etcd = rig.Etcd()
    store = etcd.url
    agents = rig.agents(store, 3, "--drain-seconds", 3)
    rig.start(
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
        10,
        "--epochs",
        50,
    )
    rig.await_rows(store)
    if not CONTROL:
        etcd.members[0].send_signal(signal.SIGSTOP)
    start = time.monotonic()
    agents[0].send_signal(signal.SIGTERM)
    agents[0].wait(120)
    took = time.monotonic() - start
    return took > 8, f"with --drain-seconds 3 the agent exited after {took:.1f} s"


main(case)
