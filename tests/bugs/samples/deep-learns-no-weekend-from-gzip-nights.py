#!/usr/bin/python3
"""`deep` never learns the weekend's level if each night is one gzip file.

Each night is a whole day in UTC, in time order, with a daily cycle. Weekends are 0.25 higher in log
odds. All nights exit 0. The third weekend is predicted at about 0.76 of its clicks, and in a longer run
so was the fourth. The same rows without gzip score within 5%.

Kind: wrong answer.
--control: leaves the files uncompressed.
"""

import os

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


def day(number, is_scored=False):
    """Writes a day's log. Returns its path and its expected clicks."""
    rng, rows = np.random.default_rng([number, int(is_scored)]), 20000
    seconds, site = np.sort(rng.integers(0, 86400, rows)), rng.integers(0, 50, rows)
    margins = -1.8 + SITE[site] + 0.25 * (number % 7 >= 5)
    margins -= 0.3 * np.cos(2 * np.pi * seconds / 86400)
    times = np.datetime_as_string(MONDAY + (number * 86400 + seconds).astype("timedelta64[s]"))
    path = times[0][:10] + (".csv" if CONTROL or is_scored else ".csv.gz")
    agent = ["" if is_scored else "Browser/1.0 " * 70] * rows  # Makes a night of 17 MB.
    write_csv(
        path, dict(click=clicks(rng, margins), time=times, site=named("s", site), agent=agent)
    )
    return path, sigmoid(margins).sum()


with scratch():
    train = ["train", "--model", "deep", "--format", "csv", "--label", "click", "--ignore", "agent"]
    for number in range(19):
        path, _ = day(number)
        must(*train, "--init", "m", "--out", "m", "--data", path)
        os.remove(path)
    saturday, monday = (
        predict("m", path).sum() / expected for path, expected in (day(19, True), day(21, True))
    )
    end(
        saturday < 0.89,
        f"the third Friday's model predicts {saturday:.2f} of Saturday's clicks, and {monday:.2f} of Monday's",
    )
