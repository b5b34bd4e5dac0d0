#!/usr/bin/python3
"""If each night is one gzip file that starts before midnight in UTC, the wrong weekdays get its level.

The logs are cut at midnight in Berlin, and have times such as 2026-09-07T00:10:00+02:00. So each file
begins with two hours of the day before, in UTC. Weekends are 0.25 higher in log odds. All nights exit 0.
The series books each night under the weekday before. In the third week Friday is
predicted at 1.25 times its clicks, Saturday at 0.87, Sunday at 0.83 and the next Monday at 1.18.
That is worse than no weekday levels. The same rows without gzip score within 5%.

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
    times = np.datetime_as_string(MONDAY + (number * 86400 + seconds).astype("timedelta64[s]"))
    path = times[0][:10] + (".csv" if CONTROL or is_scored else ".csv.gz")
    agent = ["" if is_scored else "Browser/1.0 " * 150] * rows  # Makes a night of 37 MB.
    columns = dict(time=np.char.add(times, "+02:00"), site=named("s", site), agent=agent)
    write_csv(path, dict(click=clicks(rng, margins), **columns))
    return path, sigmoid(margins).sum()


with scratch():
    train = ["train", "--format", "csv", "--label", "click", "--ignore", "agent"]
    ratios = []
    for number in range(22):
        if number >= 15:
            path, expected = day(number, is_scored=True)
            ratios.append(predict("m", path).sum() / expected)
        if number < 21:
            path, _ = day(number)
            must(*train, "--init", "m", "--out", "m", "--data", path)
            os.remove(path)
    end(
        np.abs(np.log(ratios)).max() > 0.13,
        "from the third Tuesday to the next Monday, predicted over true clicks are "
        + ", ".join(f"{ratio:.2f}" for ratio in ratios),
    )
