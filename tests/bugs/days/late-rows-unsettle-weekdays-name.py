#!/usr/bin/python3
"""Logs with both a time and the weekday's name get wrong weekdays if a few rows come a day late.

Each night has 3% of rows from the day before. Weekends are 0.3 higher in log odds. After 16 nights
some days of the next week score 10 to 25% off.

Kind: wrong answer.
--control: the logs lack the name.
"""

import numpy as np
from rig import CONTROL, allow_commands, clicks, end, must, named, predict, sigmoid, write_csv

allow_commands(170)

MONDAY = np.datetime64("2026-09-07")
NAMES = np.array(["Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun"])
SITE = np.random.default_rng(1).normal(0, 0.5, 50)


def day(number, folder="logs", late=0.03):
    """Writes a day's log. Returns its path and its expected clicks."""
    rng, rows = np.random.default_rng([number, len(folder)]), 20000
    seconds, site = np.sort(rng.integers(0, 86400, rows)), rng.integers(0, 50, rows)
    days = number - (rng.random(rows) < late)
    margins = -1.8 + SITE[site] + 0.3 * (days % 7 >= 5) - 0.3 * np.cos(2 * np.pi * seconds / 86400)
    times = np.datetime_as_string(MONDAY + days + seconds.astype("m8[s]"))
    columns = dict(click=clicks(rng, margins), time=times, site=named("s", site))
    path = f"{folder}/{MONDAY + number}.csv"
    write_csv(path, columns if CONTROL else columns | dict(day=NAMES[days % 7]))
    return path, sigmoid(margins).sum()


for number in range(16):
    must(*"train --format csv --label click --init m --out m --data".split(), day(number)[0])
week = [day(number, "scored", late=0) for number in range(16, 23)]
ratios = np.array([predict("m", path).sum() / expected for path, expected in week])
end(abs(ratios - 1).max() > 0.07, f"the next week scores {ratios.round(2)} of its days' clicks")
