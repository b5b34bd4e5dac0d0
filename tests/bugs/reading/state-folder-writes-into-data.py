#!/usr/bin/python3
"""`--state work --data work/logs`, where the logs lie in folders named by a time in nanoseconds. The job must
be refused, or leave the input as it is. --control puts the state elsewhere."""

import glob
import os

import rig
from rig import CONTROL, main


def case():
    rig.days(5, 10000)
    for n in range(5):
        folder = rig.path("work", "logs", str(1799000000000000000 + n * 3600 * 10**9))
        os.makedirs(folder)
        os.rename(
            rig.path(f"days/{n + 1}/train/part-0000{n}.tsv"), os.path.join(folder, "part.tsv")
        )
    p = rig.run(
        "train",
        "--data",
        "work/logs",
        "--format",
        "criteo",
        "--out",
        "model",
        "--state",
        "state" if CONTROL else "work",
    )
    left = len(glob.glob(rig.path("work", "logs", "*", "part.tsv")))
    added = len(glob.glob(rig.path("work", "logs", "**", "*.log"), recursive=True))
    return left != 5 or added > 0, (
        f"train exited {p.code}; {left} of the user's 5 input folders remain, "
        f"and {added} log files were written into --data"
    )


main(case)
