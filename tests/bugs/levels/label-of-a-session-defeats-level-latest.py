#!/usr/bin/python3
"""WRONG ANSWER. A further label that a session's rows share makes --level latest miss the latest
level.

The log is in the order of time, and its clicks fall by 0.6 in log odds for the last 30%. The second
label is the length of the session, which its 20 neighbouring rows repeat. `deep --level latest`
exits 0, and predicts about 1.45 times the clicks of the last rows, which is the night's mean.

It breaks L16, that --level latest gives the model the level of its last rows.

--control gives each row a length of its own.
"""

import os

import numpy as np
import rig

rig.begin(115)
os.chdir("/dev/shm")  # The runner gives each script its own.
ROWS, RUN = 200000, 1 if rig.CONTROL else 20
rng = np.random.default_rng(7)
site, effect = rng.integers(30, size=ROWS), rng.normal(0, 0.5, 30)
chance = rig.sigmoid(-2 + effect[site] - 0.6 * (np.arange(ROWS) > 0.7 * ROWS))
log = {"click": (rng.random(ROWS) < chance).astype(int), "site": rig.named("s", site)}
log["length"] = np.repeat(rng.gamma(3, 10, ROWS // RUN), RUN).round(2)
rig.write_csv("night.csv", log)
rig.write_csv("asked.csv", {"site": log["site"][-2000:]})
words = ["--format", "csv", "--model", "deep", "--label", "click", "--label", "length:loss=gamma"]
rig.must("train", "--data", "night.csv", *words, "--level", "latest", "--out", "m")
ratio = rig.predict("m", "asked.csv")[::2].sum() / chance[-2000:].sum()
rig.conclude(abs(ratio - 1) > 0.2, f"it predicts {ratio:.2f} times the clicks of the last rows")
