#!/usr/bin/python3
"""From one week in time order, newest first, `deep` learns only part of the weekend's level.

Kind: wrong answer.
--control: the rows are shuffled.
"""

import numpy as np
from rig import CONTROL, clicks, end, must, named, predict, sigmoid, write_csv

ROWS = 400_000
rng = np.random.default_rng(1)
seconds, site = rng.integers(0, 7 * 86400, ROWS), rng.integers(0, 20, ROWS)
if not CONTROL:
    seconds = np.sort(seconds)[::-1]
weekend = seconds >= 5 * 86400
margins = site / 20 - 1.5 + 0.4 * np.sin(2 * np.pi * seconds / 86400) + 1.0 * weekend
times = (np.datetime64("2026-09-07T00:00:00") + seconds).astype(str)
write_csv("week.csv", dict(click=clicks(rng, margins), time=times, site=named("s", site)))
must(*"train --data week.csv --format csv --label click --model deep --workers 1 --out m".split())
ratio = predict("m", "week.csv")[weekend].sum() / sigmoid(margins[weekend]).sum()
end(abs(ratio - 1) > 0.04, f"the weekend scores {ratio:.3f} of its clicks")
