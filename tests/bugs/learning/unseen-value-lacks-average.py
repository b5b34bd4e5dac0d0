#!/usr/bin/python3
"""Under --l1, a new value scores as 0, and not as its column's average.

One site has most of the traffic and few clicks. One more has a single row, so L1 leaves it at 0.
Rows of a new site must then score within 5% of the night's click rate.

--control has no L1.
"""

import numpy as np
from rig import CONTROL, clicks, end, must, named, predict, write_csv

rng = np.random.default_rng(1)
site = np.where(rng.random(16_000) < 0.8, 0, rng.integers(1, 20, 16_000))
labels = clicks(rng, np.where(site == 0, -3.5, -1))
site[100], labels[100] = 20, 0
write_csv("night.csv", dict(click=labels, site=named("s", site)))
write_csv("new.csv", dict(site=["new", "s20"]))
must(
    "train",
    "--data",
    "night.csv",
    "--format",
    "csv",
    "--label",
    "click",
    "--out",
    "m",
    "--l1",
    0 if CONTROL else 1,
)
ratio, of_zero = predict("m", "new.csv") / labels.mean()
if of_zero == ratio:
    end(1, "the site that L1 left at 0 scores as a new one")
end(abs(ratio - 1) > 0.05, f"a new site scores {ratio:.3f} times the night's click rate")
