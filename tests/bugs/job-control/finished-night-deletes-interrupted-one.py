#!/usr/bin/python3
"""`night 1 && night 2` is interrupted in night 2 and given again. Night 2 must resume.
--control repeats only night 2."""

import os
import signal

from rig.jobs_rig import CONTROL, CannotJudge, main


def case(r):
    r.days(2, 150000)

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

    r.must(*night(1))
    p = r.start(*night(2))
    saved = r.await_rows("model.state", 50000)["rows_trained"]
    p.signal(signal.SIGINT)
    if p.wait() != 130:
        raise CannotJudge(f"the interrupted night exited {p.code}")
    if not CONTROL:
        print(r.must(*night(1)).err.strip())
    kept = os.path.isdir(r.path("model.state", "servers"))
    again = r.must(*night(2))
    resumed = "Resuming job" in again.err
    return not resumed, (
        f"night 2 had saved {saved} rows; its replicas were {'kept' if kept else 'deleted'}, "
        f"and it {'resumed' if resumed else 'started over'}"
    )


main(case)
