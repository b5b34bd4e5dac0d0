#!/usr/bin/python3
"""Under --level latest, `deep` took a row of weight 100 for 100 rows, and followed their chance.

The nights are steady, and every row weighs 100. The models predicted 0.67 to 1.45 of the clicks.

Kind: wrong answer
--control: the same rows are trained without their weights.
"""

import numpy as np
import rig
from rig.planted_pairs import World

rig.begin(115)
ROWS, BIAS = 250_000, -6.0
world, ratios = World(sizes=(500, 100, 50, 20)), []
rig.write_csv("new.csv", world.draw(np.random.default_rng(99), 100_000, BIAS)[0])
words = "train --format csv --label click --model deep --level latest --data night.csv".split()
for seed in range(2):
    rng = np.random.default_rng(seed)
    columns, chances = world.draw(rng, ROWS, BIAS)
    clicks = (rng.random(ROWS) < chances) * 1
    rig.write_csv("night.csv", dict(click=clicks, **columns, w=[100] * ROWS))
    rig.must(*words, "--ignore" if rig.CONTROL else "--weight", "w", "--out", f"m{seed}")
    ratios.append(round(rig.predict(f"m{seed}", "new.csv").mean() / clicks.mean(), 2))
rig.conclude(
    any(abs(ratio - 1) > 0.1 for ratio in ratios), f"the models predict {ratios} of the clicks"
)
