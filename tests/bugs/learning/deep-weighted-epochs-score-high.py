#!/usr/bin/python3
"""`deep` trains three epochs over a night that keeps one unclicked row in ten, with rare ids. New rows
must score within 3% of the night's click rate.

Kind: wrong answer
--control: one epoch.
"""

import numpy as np
import rig

rig.allow_commands(250)
rng = np.random.default_rng(1)


def describe(rows):
    return {
        f"c{n}": rig.named("id", (rng.random(rows) ** 3 * 300_000).astype(int)) for n in range(16)
    }


site = rng.integers(0, 10, 50_000)
click = rig.clicks(rng, site / 5 - 2)
weights = np.where(click, 1, 10)
for name in "night.csv", "new.csv":
    rig.write_csv(
        name, dict(click=click, n=weights, site=rig.named("s", site), **describe(len(site)))
    )
data = ["--data", "night.csv", "--format", "csv", "--label", "click", "--weight", "n"]
data += ["--eval", "new.csv", "--accept", "all"]
rig.must("train", *data, "--model", "deep", "--epochs", 1 if rig.CONTROL else 3, "--out", "m")
ratio = rig.predict("m", "new.csv") @ weights / (click @ weights)
rig.end(abs(ratio - 1) > 0.03, f"new rows score {ratio:.3f} times the night's click rate")
