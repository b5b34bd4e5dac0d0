#!/usr/bin/python3
"""With dates such as 09/30/2026, a series loses its weekdays' levels on the first of each month.

Each night's rows have one date, written month first. From 14 to 30 September the series learns that
weekends are 0.25 higher in log odds. On 1 October the column silently becomes a category, and every
level is gone. All nights exit 0. The model then predicts 0.8 of Saturday's clicks and 1.2 of Monday's.
The column is a date again from the 13th, but in a longer run the weekend was right again only on the
24th. So such a series is wrong on about three weekends in four. Under `--timestamp date` the night of
1 October exits 2 instead: "'10/01/2026' is not a time".

Kind: wrong answer (learnt levels are silently lost).
--control: writes the dates as 2026-09-30.
"""

import datetime

import numpy as np
from rig import (
    CONTROL,
    allow_commands,
    clicks,
    end,
    must,
    named,
    predict,
    scratch,
    sigmoid,
    write_csv,
)

allow_commands(170)

MONDAY = datetime.date(2026, 9, 14)
SITE = np.random.default_rng(1).normal(0, 0.5, 50)


def day(number, folder="logs"):
    """Writes a day's log. Returns its path and its expected clicks."""
    rng, rows = np.random.default_rng([number, len(folder)]), 20000
    date, site = MONDAY + datetime.timedelta(number), rng.integers(0, 50, rows)
    margins = -1.8 + SITE[site] + 0.25 * (number % 7 >= 5)
    dates = [date.strftime("%Y-%m-%d" if CONTROL else "%m/%d/%Y")] * rows
    path = f"{folder}/{date}.csv"
    write_csv(path, dict(click=clicks(rng, margins), date=dates, site=named("s", site)))
    return path, sigmoid(margins).sum()


def calibration(number):
    path, expected = day(number, "scored")
    return predict("m", path).sum() / expected


with scratch():
    train = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m", "--data"]
    for number in range(17):
        must(*train, day(number)[0])
    before = calibration(19)
    if abs(before - 1) > 0.08:
        end(2, f"could not judge: September's model scores a Saturday at {before:.2f}")
    for number in (17, 18):
        must(*train, day(number)[0])
    saturday = calibration(19)
    for number in (19, 20):
        must(*train, day(number)[0])
    monday = calibration(21)
    end(
        saturday < 0.89 and monday > 1.11,
        f"the model of 30 September predicts {before:.2f} of the clicks of Saturday 3 October, and that of 2 October {saturday:.2f}. Monday then gets {monday:.2f}",
    )
