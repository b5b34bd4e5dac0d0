#!/usr/bin/python3
"""A second date column, such as the first day of the month, keeps a series from learning weekdays.

The log has each row's `time`, and a column `month` with the value 2026-09-01, as SQL's date_trunc
writes it. Weekends are 0.25 higher in log odds. After 19 nights that all exit 0, the model still
predicts 0.8 of Saturday's clicks, and two nights later 1.2 of Monday's. That is release 0.3.0's
fault, and it never heals. Nothing says so. The order of the columns does not matter.

Kind: wrong answer.
--control: writes the month as a word.
"""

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

MONDAY = np.datetime64("2026-09-07T00:00:00")
SITE = np.random.default_rng(1).normal(0, 0.5, 50)


def day(number, folder="logs"):
    """Writes a day's log. Returns its path and its expected clicks."""
    rng, rows = np.random.default_rng([number, len(folder)]), 20000
    seconds, site = np.sort(rng.integers(0, 86400, rows)), rng.integers(0, 50, rows)
    margins = -1.8 + SITE[site] + 0.25 * (number % 7 >= 5)
    times = np.datetime_as_string(MONDAY + (number * 86400 + seconds).astype("timedelta64[s]"))
    month = ["autumn" if CONTROL else "2026-09-01"] * rows
    path = f"{folder}/{times[0][:10]}.csv"
    write_csv(
        path, dict(click=clicks(rng, margins), time=times, site=named("s", site), month=month)
    )
    return path, sigmoid(margins).sum()


def calibration(number):
    path, expected = day(number, "scored")
    return predict("m", path).sum() / expected


with scratch():
    train = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m", "--data"]
    for number in range(19):
        must(*train, day(number)[0])
    saturday = calibration(19)
    for number in (19, 20):
        must(*train, day(number)[0])
    monday = calibration(21)
    end(
        saturday < 0.89 and monday > 1.11,
        f"the third Saturday is predicted at {saturday:.2f} of its clicks, and the fourth Monday at {monday:.2f}",
    )
