#!/usr/bin/python3
"""During a local job, train's `nightjar-store` child is stopped. Ctrl-C and SIGTERM must still end
the command. --control does not stop it."""

import glob
import os
import signal
import subprocess
import time

import rig
from rig import CONTROL, main


def case():
    rig.days(1, 100000)
    p = rig.start(
        "train",
        "--data",
        "days/1/train",
        "--format",
        "criteo",
        "--out",
        "model",
        "--state",
        "state",
        "--workers",
        2,
        "--step-rows",
        1,
    )
    rig.await_rows("state")
    children = [
        int(c)
        for path in glob.glob(f"/proc/{p.pid}/task/*/children")
        for c in open(path).read().split()
    ]
    stores = [c for c in children if open(f"/proc/{c}/comm").read().strip() == "nightjar-store"]
    if not stores:
        return False, "train has no nightjar-store child"
    if not CONTROL:
        os.kill(stores[0], signal.SIGSTOP)
    time.sleep(2)
    for number in (signal.SIGINT, signal.SIGINT, signal.SIGTERM):
        p.send_signal(number)
        try:
            return False, f"train exited {p.wait(10)}"
        except subprocess.TimeoutExpired:
            pass
    rows = (rig.ask("status", "state") or {}).get("rows_trained")
    return True, f"train still runs 30 s after two Ctrl-Cs and a SIGTERM; the job is at {rows} rows"


main(case)
