#!/usr/bin/python3
"""Clicks fall by 1 in log odds for the last 3% of a night. `deep --level latest` scores far above them.

Kind: wrong answer
--control: they fall after half of the night.
"""

import numpy as np
import rig

ROWS = 200_000
rig.allow_commands(170)
rng = np.random.default_rng(1)
site = rng.integers(0, 50, ROWS)
before = rng.normal(-2, 0.5, 50)[site]
has_fallen = np.arange(ROWS) > ROWS * (0.5 if rig.CONTROL else 0.97)
rig.write_csv("a.csv", dict(click=rig.clicks(rng, before - has_fallen), site=rig.named("s", site)))
words = "train --model deep --level latest --data a.csv --format csv --label click --out m".split()
rig.must(*words, "--workers", 1, "--accept", "all")
ratio = rig.predict("m", "a.csv").sum() / rig.sigmoid(before - 1).sum()
rig.end(abs(ratio - 1) > 0.2, f"it predicts {ratio:.2f} times the latest clicks")
