#!/usr/bin/python3
"""`predict --data - -` must print a line for each record, or refuse. --control names standard input once."""

import subprocess

import rig
from rig import CONTROL, NIGHTJAR, last_line, main, night


def case():
    days = rig.nights(1)
    rig.must(*night(days[0], "m"))
    rows = "".join(open(days[0]).readlines()[:1000])
    done = subprocess.run(
        [NIGHTJAR, "predict", "m", "--data", "-", *([] if CONTROL else ["-"])],
        cwd=rig.FOLDER,
        env=rig.ENV,
        input=rows,
        text=True,
        capture_output=True,
        timeout=60,
    )
    lines = len(done.stdout.splitlines())
    return (
        done.returncode == 0 and lines < 1000,
        f"exit {done.returncode}, {lines} lines for 1000 records: {last_line(done.stderr)}",
    )


main(case)
