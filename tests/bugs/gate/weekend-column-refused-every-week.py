#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""A night that is just like the one a week before, which was accepted, is refused again each week.

The column `desk` names who runs a promotion, and is empty on Saturdays and Sundays. The first
Saturday is rightly refused by `empty`, and accepted. The manual says that later nights like it then
pass, and that a night passes if it is near any of the last 14.
--unseen: the column is filled, but weekends have other values (`unseen`). --control: no weekly change.
"""

import datetime
import sys

import numpy as np
from rig import CONTROL, allow_commands, clicks, end, must, named, run, said, scratch, write_csv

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
    train = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    refused = []
    for number in range(21):
        day = MONDAY + datetime.timedelta(number)
        night = [*train, "--data", write_day(day)]
        result = run(*night)
        if result.returncode in (2, 3):
            if number >= 12:  # The first weekend, and the return from it, are new.
                refused.append(f"{day:%A %d} exited {result.returncode}: {said(result)}")
            must(*night, "--accept", "all") if result.returncode == 2 else must("promote", "m")
        elif result.returncode != 0:
            end(2, f"could not judge: {day} exited {result.returncode}: {said(result)}")
    if refused:
        end(
            1,
            "refused, though the same night of the week before was accepted:\n"
            + "\n".join(refused),
        )
    end(0, "the second and third weekends passed")
