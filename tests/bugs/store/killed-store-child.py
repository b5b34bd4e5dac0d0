#!/usr/bin/python3
"""During a local job, train's `nightjar-store` child is killed again and again. The job must still
publish, and the command exit 0. --control kills nothing."""

import contextlib
import os
import pathlib
import signal
import time

import rig
from rig import CONTROL, CannotJudge, main


def kill_stores(parent):
    killed = 0
    with contextlib.suppress(OSError):
        for listing in pathlib.Path(f"/proc/{parent}/task").glob("*/children"):
            for child in listing.read_text().split():
                if pathlib.Path(f"/proc/{child}/comm").read_text().strip() == "nightjar-store":
                    os.kill(int(child), signal.SIGKILL)
                    killed += 1
    return killed


def case():
    rig.days(1, 20000)
    job = ["--data", "days/1/train", "--format", "criteo", "--workers", 2, "--step-rows", 50]
    kills = 0
    # Each pause puts the first kill in another part of the command.
    for n, pause in enumerate([0, 0.02, 0.05, 0.1, 0.2, 0.4]):
        train = rig.start("train", *job, "--out", f"model{n}", "--deadline", "80s")
        time.sleep(pause)
        left = 0 if CONTROL else 5
        while train.code is None and left > 0:
            killed = kill_stores(train.pid)
            kills, left = kills + killed, left - killed
            time.sleep(0.3 if killed else 0.005)
        if train.wait() != 0:
            return True, f"train exited {train.code}: {train.last}"
    if not kills and not CONTROL:
        raise CannotJudge("train has no nightjar-store child")
    return False, f"six jobs were published through {kills} kills"


main(case)
