#!/usr/bin/python3
"""Under --level latest, `deep` is shifted to the level of a burst of clicks that ended long before the last rows.

The burst lasts from 50% to 70% of 400,000 rows. New rows must score within 20% of their true clicks.

Kind: wrong answer
--control: no burst.
"""

import numpy as np
import rig

rig.allow_commands(170)
rng = np.random.default_rng(1)
course, site = np.linspace(0, 1, 400_000), rng.integers(0, 50, 400_000)
margins = -3 + rng.normal(0, 0.5, 50)[site]
burst = (course > 0.5) & (course < 0.7) & (not rig.CONTROL)
rig.write_csv(
    "night.csv", dict(click=rig.clicks(rng, margins + 1 * burst), site=rig.named("s", site))
)
words = ["--data", "night.csv", "--format", "csv", "--label", "click", "--out", "m"]
rig.must("train", "--model", "deep", "--level", "latest", *words)
ratio = rig.predict("m", "night.csv").sum() / rig.sigmoid(margins).sum()
rig.end(abs(ratio - 1) > 0.2, f"rows like the last ones score {ratio:.2f} times their true clicks")
