#!/usr/bin/python3
"""A night is in order of time, and its hours are whole numbers. `deep` should learn the daily cycle.

--control gives --level night.
"""

import numpy as np
from rig import CONTROL, clicks, end, must, named, predict, sigmoid, write_csv

rng = np.random.default_rng(1)
hour, site = np.sort(rng.integers(0, 24, 250000)), rng.integers(0, 20, 250000)
margins = np.cos(hour / 24 * 2 * np.pi) / 3 + site / 20 - 2.5
write_csv("night.csv", dict(click=clicks(rng, margins), hour=hour, site=named("s", site)))
options = ["--format", "csv", "--label", "click", "--model", "deep", "--layers", "32,16"]
must("train", "--data", "night.csv", "--out", "m", *options, *["--level", "night"] * CONTROL)
ratios = (predict("m", "night.csv") / sigmoid(margins)).reshape(8, -1).mean(axis=1)
end(np.abs(ratios - 1).max() > 0.15, f"predicted over true, by three hours: {ratios.round(2)}")
