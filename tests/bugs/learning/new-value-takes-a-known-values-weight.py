#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""A value that `lr` has never seen can score like a known one, since their hashes share a weight.

Sixty sites differ widely. Each of 100,000 new sites should score as their average.

Kind: wrong answer
--control: `deep`, which keeps each value's own key.
"""

import numpy as np
import rig

rig.begin(115)
rng = np.random.default_rng(0)
of_site, sites = rng.normal(0, 1, 60), rng.integers(0, 60, 50_000)
clicks = rig.clicks(rng, of_site[sites] - 2)
rig.write_csv("night.csv", {"click": clicks, "site": rig.named("s", sites)})
rig.write_csv("new.csv", {"site": rig.named("new", range(100_000))})
words = "train --data night.csv --format csv --label click --out m".split()
rig.must(*words, "--model", "deep" if rig.CONTROL else "lr")
scores = rig.predict("m", "new.csv")
ratios = scores / np.median(scores)
odd = np.count_nonzero(abs(ratios - 1) > 0.05)
rig.conclude(odd > 0, f"{odd} new sites score {ratios.min():.2f} to {ratios.max():.2f} of the rest")
