#!/usr/bin/python3
"""`fm` and `deep` learn wrong hours from a small history of one week in time order.

On 400,000 rows, parts of the day score 25 to 35% off, and under `fm` so do weekdays. The same rows,
shuffled, are within a few percent.

Kind: wrong answer.
--control: the rows are shuffled.
"""

import numpy as np
from rig import CONTROL, clicks, end, must, named, predict, sigmoid, write_csv

ROWS = 400_000
rng = np.random.default_rng(1)
seconds, site = rng.integers(0, 7 * 86400, ROWS), rng.integers(0, 20, ROWS)
if not CONTROL:
    seconds.sort()
weekend = (seconds >= 5 * 86400).astype(int)
margins = site / 20 - 1.5 + 0.4 * np.sin(2 * np.pi * seconds / 86400) + 0.4 * weekend
times = (np.datetime64("2026-09-07T00:00:00") + seconds).astype(str)
write_csv("week.csv", dict(click=clicks(rng, margins), time=times, site=named("s", site)))
part_of_day, errors = seconds // 10800 % 8, {}
for model in "fm", "deep":
    options = ["--format", "csv", "--label", "click", "--model", model]
    must("train", "--data", "week.csv", "--out", model, *options)
    predicted = np.bincount(part_of_day, predict(model, "week.csv"))
    errors[model] = np.abs(predicted / np.bincount(part_of_day, sigmoid(margins)) - 1).max()
end(
    max(errors.values()) > 0.1,
    "the worst three hours are off by " + ", ".join(f"{e:.0%} ({m})" for m, e in errors.items()),
)
