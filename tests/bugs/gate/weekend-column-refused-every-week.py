#!/usr/bin/python3
"""The column `desk` names who runs a promotion, and is empty on Saturdays and Sundays. With one line
in the job file, three weeks need nobody. A limit: see docs/reference/limits.md.

--unseen: the column is filled, but weekends have other values. --control: no weekly change, and no such line.
"""

import datetime
import sys

import numpy as np
from rig import CONTROL, allow_commands, clicks, end, named, run, said, scratch, write_csv

allow_commands(170)

UNSEEN = "--unseen" in sys.argv
rng = np.random.default_rng(1)
SITE, DESK = rng.normal(0, 0.5, 50), rng.normal(0, 0.5, 40)
MONDAY = datetime.date(2026, 10, 5)
ROWS = 10000


def write_day(day):
    site, desk = rng.integers(0, 50, ROWS), rng.integers(0, 20, ROWS)
    weekend = day.weekday() > 4 and not CONTROL
    desk += 20 * weekend
    blank = weekend and not UNSEEN
    labels = clicks(rng, -1.5 + SITE[site] + (0 if blank else DESK[desk]))
    desks = [""] * ROWS if blank else named("d", desk)
    write_csv(f"logs/{day}.csv", dict(click=labels, site=named("s", site), desk=desks))
    return f"logs/{day}.csv"


with scratch():
    with open("job.toml", "w") as file:
        file.write("" if CONTROL else f'accept = ["{"unseen" if UNSEEN else "empty"}:desk"]\n')
    train = [
        "train",
        "job.toml",
        "--format",
        "csv",
        "--label",
        "click",
        "--init",
        "m",
        "--out",
        "m",
    ]
    for number in range(21):
        day = MONDAY + datetime.timedelta(number)
        result = run(*train, "--data", write_day(day))
        if result.returncode != 0:
            end(1, f"{day:%A %d} exited {result.returncode}: {said(result)}")
    end(0, "all three weeks were published")
