#!/usr/bin/python3
"""`night 1 && night 2` is interrupted in night 2 and given again. Night 2 must resume.
--control repeats only night 2."""

import os
import signal

import rig
from rig import CONTROL, CannotJudge, main


def case():
    rig.days(2, 150000)

    def night(n):
        return [
            "train",
            "--data",
            f"days/{n}/train",
            "--format",
            "criteo",
            "--init",
            "model",
            "--out",
            "model",
            "--workers",
            2,
            "--step-rows",
            10,
        ]

    rig.must(*night(1))
    p = rig.start(*night(2))
    saved = rig.await_rows("model.state", 50000)["rows_trained"]
    p.send_signal(signal.SIGINT)
    if p.wait() != 130:
        raise CannotJudge(f"the interrupted night exited {p.code}")
    if not CONTROL:
        print(rig.must(*night(1)).err.strip())
    kept = os.path.isdir(rig.path("model.state", "servers"))
    again = rig.must(*night(2))
    resumed = "Resuming job" in again.err
    return not resumed, (
        f"night 2 had saved {saved} rows; its replicas were {'kept' if kept else 'deleted'}, "
        f"and it {'resumed' if resumed else 'started over'}"
    )


main(case)
