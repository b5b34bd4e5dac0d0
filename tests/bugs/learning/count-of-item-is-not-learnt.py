#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""A row's list has six items, which are the user's last views. Clicks follow how often one popular
item is among them. `lr` counts an item once in a row, so its loss stays over 2% above the planted one.

--control: clicks follow only whether the item is there.
"""

import numpy as np
import rig

rig.begin(100)
rng = np.random.default_rng(1)
for name in "night.csv", "test.csv":
    counts = rng.integers(0, 7, 20_000)
    views = [["hot"] * n + rig.named("i", rng.integers(0, 2, 6 - n)) for n in counts]
    margins = -3 + (3 * (counts > 0) if rig.CONTROL else np.minimum(counts, 4))
    clicks = rig.clicks(rng, margins)
    rig.write_csv(name, {"click": clicks, "views": ["|".join(own) for own in views]})
planted = np.mean(np.logaddexp(0, margins) - clicks * margins)
options = "--format csv --label click --list views:| --accept all --workers 1 --out m".split()
rig.must("train", "--data", "night.csv", "--eval", "test.csv", *options)
loss = rig.report("m")["eval"]["logloss"]
rig.conclude(loss > 1.02 * planted, f"the loss is {loss:.4f}, and the planted one {planted:.4f}")
