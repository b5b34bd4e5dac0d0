#!/usr/bin/python3
"""`lr` trains one day of 600,000 rows in time order. Each three hours have over 10,000 clicks, and must
score within 3% of their true rate.

Kind: wrong answer
--control: the rows are shuffled.
"""

import numpy as np
import rig

rng = np.random.default_rng(1)
seconds, site = rng.integers([[86400], [20]], size=(2, 600_000))
if not rig.CONTROL:
    seconds.sort()
margins = site / 20 - 1.5 + 0.4 * np.sin(2 * np.pi * seconds / 86400)
times = (np.datetime64("2024-09-02T00:00:00") + seconds).astype(str)
rig.write_csv(
    "day.csv", dict(click=rig.clicks(rng, margins), time=times, site=rig.named("s", site))
)
rig.must("train", "--data", "day.csv", "--format", "csv", "--label", "click", "--out", "m")
predicted, true = (
    np.bincount(seconds // 10800, p) for p in (rig.predict("m", "day.csv"), rig.sigmoid(margins))
)
error = np.abs(predicted / true - 1).max()
rig.end(error > 0.03, f"the worst three hours are off by {error:.1%}")
