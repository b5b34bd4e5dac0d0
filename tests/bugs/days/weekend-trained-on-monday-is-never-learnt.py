#!/usr/bin/python3
"""A series that trains Friday to Sunday in one job each Monday never learns its weekdays' levels.

Jobs run on working days only, so Monday's has three days of logs. Weekends are 0.25 higher in log
odds. There is no holiday and no change. Every job exits 0. In the fourth week the model predicts
about 1.15 of Monday's clicks and 0.87 of those of Friday to Sunday. A longer run with 80,000 rows a day
gave 1.13, 1.22, 1.14 and 1.13 for the Mondays of weeks 3 to 6, so it does not heal.

Kind: wrong answer.
--control: trains each day as a night of its own.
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
    path = f"{folder}/{times[0][:10]}.csv"
    write_csv(path, dict(click=clicks(rng, margins), time=times, site=named("s", site)))
    return path, sigmoid(margins).sum()


def calibration(number):
    path, expected = day(number, "scored")
    return predict("m", path).sum() / expected


with scratch():
    train = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m", "--data"]
    waiting, last_week = [], []
    for number in range(28):
        if number >= 21:
            last_week.append(calibration(number))
        waiting.append(day(number)[0])
        if CONTROL or number % 7 not in (4, 5):
            must(*train, *waiting)
            waiting = []
    end(
        last_week[0] / np.mean(last_week[4:]) > 1.15,
        "in the fourth week, predicted over true clicks are "
        + ", ".join(f"{ratio:.2f}" for ratio in last_week)
        + " from Monday to Sunday",
    )
