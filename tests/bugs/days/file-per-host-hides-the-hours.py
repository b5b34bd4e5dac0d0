#!/usr/bin/python3
"""`lr` learns little of the daily cycle if a night has one log file for each of a few dozen hosts.

Each of 37 plain CSV files covers the whole day in order of time, as a server writes its log. Default
settings, no fault, exit 0. The night as a whole is calibrated, but the model predicts a quarter too few
clicks in the best hours, and 40% too many in the worst. So about two thirds of the cycle are not learnt,
from 2 million rows. The same rows in 7 or in 200 such files are within 7% at all times of day,
and so are the 37 files with `--step-rows 512`.

Kind: wrong answer.
--control: the same rows in 7 files.
"""

import numpy as np
from rig import CONTROL, clicks, end, must, named, predict, sigmoid, write_csv

ROWS, NEW_ROWS, HOSTS = 2_000_000, 100_000, 7 if CONTROL else 37
rng = np.random.default_rng(1)
seconds = rng.integers(0, 86400, ROWS + NEW_ROWS)
seconds[:ROWS].sort()
columns = {"time": (np.datetime64("2026-03-03T00:00:00") + seconds).astype(str)}
margins = -3 + 0.5 * np.sin(2 * np.pi * seconds / 86400)
for number, values in enumerate([5, 20, 30, 100, 1000]):
    drawn = (values ** rng.random(len(seconds))).astype(int)
    margins += rng.normal(0, 0.4, values)[drawn]
    columns[f"c{number}"] = np.array(named("v", range(values)))[drawn]
columns["click"] = clicks(rng, margins)

hosts = rng.integers(0, HOSTS, ROWS)
for host in range(HOSTS):
    own = np.flatnonzero(hosts == host)
    write_csv(f"night/host-{host}.csv", {name: values[own] for name, values in columns.items()})
write_csv("new.csv", {name: values[ROWS:] for name, values in columns.items()})
must("train", "--data", "night", "--format", "csv", "--label", "click", "--out", "model")

part_of_day = seconds[ROWS:] // (3 * 3600)
predicted = np.bincount(part_of_day, predict("model", "new.csv"))
ratios = predicted / np.bincount(part_of_day, sigmoid(margins[ROWS:]))
end(
    np.abs(ratios - 1).max() > 0.2,
    f"predicted over true clicks, for each three hours of the day: {np.round(ratios, 2)}",
)
