#!/usr/bin/python3
"""A local job is interrupted, and its agent.log is cleared away. A mistyped command is refused, and the right one is
given. It must resume. --control keeps the logs."""

import os
import signal

import rig
from rig import CONTROL, CannotJudge, main


def case():
    rig.days(1, 100000)
    rest = ["--format", "criteo", "--out", "model", "--workers", 2, "--step-rows", 10]
    p = rig.start("train", "--data", "days/1/train", *rest)
    saved = rig.await_rows("model.state", 20000)["rows_trained"]
    p.send_signal(signal.SIGINT)
    if p.wait() != 130:
        raise CannotJudge(f"the interrupted job exited {p.code}")
    if not CONTROL:
        os.remove(rig.path("model.state", "logs", "agent.log"))
    typo = rig.run("train", "--data", "days/1/trian", *rest)
    kept = os.path.isdir(rig.path("model.state", "servers"))
    resumed = "Resuming job" in rig.must("train", "--data", "days/1/train", *rest, seconds=150).err
    return not resumed, (
        f"the job had saved {saved} rows; a command that exited {typo.code} "
        f"{'kept' if kept else 'deleted'} its replicas, and it {'resumed' if resumed else 'started over'}"
    )


main(case)
