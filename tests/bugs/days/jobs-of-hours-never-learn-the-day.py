#!/usr/bin/python3
"""A series of `lr` with three jobs a day never learns how those parts of the day differ.

Clicks follow a daily cycle of 0.3 in log odds. After five days in jobs of eight hours, the model
scores each part of the next day at the level of the last job: the middle one at 0.75 of its clicks.

Kind: wrong answer.
--control: the same files, in one job a day.
"""

import numpy as np
from rig import CONTROL, allow_commands, clicks, end, must, named, predict, sigmoid, write_csv

allow_commands(170)

MONDAY = np.datetime64("2026-09-07")
SITE = np.random.default_rng(1).normal(0, 0.5, 50)


def part(day, third):
    """Writes the log of eight hours. Returns its path and its expected clicks."""
    rng, rows = np.random.default_rng([day, third]), 16000
    seconds, site = np.sort(rng.integers(0, 28800, rows)) + 28800 * third, rng.integers(0, 50, rows)
    margins = -1.8 + SITE[site] - 0.3 * np.cos(2 * np.pi * seconds / 86400)
    times = np.datetime_as_string(MONDAY + day + seconds.astype("m8[s]"))
    path = f"logs/{MONDAY + day}/{third}.csv"
    write_csv(path, dict(click=clicks(rng, margins), time=times, site=named("s", site)))
    return path, sigmoid(margins).sum()


for day in range(5):
    paths = [part(day, third)[0] for third in range(3)]
    for job in [paths] if CONTROL else [[path] for path in paths]:
        must(*"train --format csv --label click --init m --out m --data".split(), *job)
parts = [part(5, third) for third in range(3)]
ratios = np.array([predict("m", path).sum() / expected for path, expected in parts])
end(abs(ratios - 1).max() > 0.1, f"the next day's thirds score {ratios.round(2)} of their clicks")
