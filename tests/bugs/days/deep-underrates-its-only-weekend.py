#!/usr/bin/python3
# Open in some runs: the error is 5 to 13%, with the order in which steps arrive.
"""`deep` learns only a part of the weekend's level from a single week that ends with its weekend.

Weekends are 0.4 higher in log odds. The model scores them about 8% too low, and working days 5% too
high. The same rows, shuffled, are within 3%.

Kind: wrong answer.
Cause: PlanBlurred (src/data/input/plan/planner.cc) keeps the last quarter in order, so that a drift is
  followed. The network's biases then take a part of the weekend for a lasting change.
Fix: not known. Keeping only a sixteenth in order mends it, but costs 1.3% of loss on a drifting week.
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
options = ["--format", "csv", "--label", "click", "--model", "deep"]
must("train", "--data", "week.csv", "--out", "m", *options)
ratios = np.bincount(weekend, predict("m", "week.csv")) / np.bincount(weekend, sigmoid(margins))
end(
    np.abs(ratios - 1).max() > 0.03,
    f"predicted over true clicks, on working days and at the weekend: {ratios.round(2)}",
)
