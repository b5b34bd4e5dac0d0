#!/usr/bin/python3
"""Without a column of times, `deep` was published at the click rate of each night's evening.

Every night is in order of time, and its last quarter is 0.5 higher in log odds. One night cannot
tell that from a lasting rise. The second can, since the rise has not lasted.

Kind: wrong answer
--control: the rise of each evening lasts, and the level must follow it.
"""

import numpy as np
import rig

rig.begin(115)
ROWS = 220_000  # A smaller night is mixed.
rng = np.random.default_rng(0)
SITE = rng.normal(0, 0.5, 30)
is_evening = np.arange(ROWS) >= 0.75 * ROWS
rig.write_csv("asked.csv", {"site": rig.named("s", range(30))})
words = "--format csv --label click --model deep --workers 1 --init m --out m".split()
ratios = []
for night in range(3):
    site = rng.integers(0, 30, ROWS)
    rises = 0.3 * (night + is_evening) if rig.CONTROL else 0.5 * is_evening
    clicks = rig.clicks(rng, -2.5 + SITE[site] + rises)
    rig.write_csv(f"{night}.csv", {"click": clicks, "site": rig.named("s", site)})
    rig.must("train", "--data", f"{night}.csv", *words, "--accept", "click-rate")
    tomorrow = rig.sigmoid(-2.5 + SITE[site] + (rises[-1] if rig.CONTROL else rises))
    ratios.append(round(rig.predict("m", "asked.csv").mean() / tomorrow.mean(), 2))
rig.conclude(
    any(abs(ratio - 1) > 0.1 for ratio in ratios[1:]),
    f"after each night it predicts {ratios} times the next day's clicks",
)
