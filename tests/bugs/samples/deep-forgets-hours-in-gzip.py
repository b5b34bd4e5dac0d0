#!/usr/bin/python3
"""`deep` learns no daily cycle from a gzipped night whose hours are whole numbers.

The night is one .csv.gz in order of time, with hours from 0 to 23. Default settings, no fault,
exit 0. The model predicts 15% too many clicks for the night, and 50% too many at noon. The same
rows without gzip are within 1% for the night and 6% by the hour, and `lr` is calibrated on both.
This is deep-forgets-numbered-hours, with another trigger.

Kind: wrong answer.
--control: the same rows, not compressed.
"""

import numpy as np
from rig import CONTROL, clicks, end, must, named, predict, sigmoid, write_csv

ROWS = 1_000_000
rng = np.random.default_rng(1)
hour, site = np.sort(rng.integers(0, 24, ROWS)), rng.integers(0, 20, ROWS)
margins = np.cos(hour / 24 * 2 * np.pi) / 3 + site / 20 - 2.5
night = "night.csv" if CONTROL else "night.csv.gz"
write_csv(night, dict(click=clicks(rng, margins), hour=hour, site=named("s", site)))
must(
    "train", "--data", night, "--out", "m", "--format", "csv", "--label", "click", "--model", "deep"
)
scores, chances = predict("m", night), sigmoid(margins)
whole = scores.sum() / chances.sum()
ratios = np.bincount(hour // 3, scores) / np.bincount(hour // 3, chances)
end(
    abs(whole - 1) > 0.05 or np.abs(ratios - 1).max() > 0.2,
    f"predicted over true clicks: {whole:.3f}, and by three hours {ratios.round(2)}",
)
