#!/usr/bin/python3
"""The ids of a list column come as an array of the shape (rows, items, 1), as an `unsqueeze` leaves
them. Each inner list became one unknown item. The call must be refused, or score as the plain lists.

--control: the array has the shape (rows, items).
"""

import numpy as np
import rig

import nightjar

rig.begin(60)
rng = np.random.default_rng(0)
items = rng.integers(0, 30, (30_000, 3))
clicks = rig.clicks(rng, -1.5 + rng.normal(0, 0.6, 30)[items].sum(1))
rig.write_csv("logs.csv", {"history": ["|".join(map(str, own)) for own in items], "click": clicks})
rig.must(*"train --format csv --label click --list history:| --data logs.csv --out m".split())
model, items = nightjar.load("m"), items[:100]
right = model.predict({"history": items.tolist()})
try:
    got = model.predict({"history": items if rig.CONTROL else items[:, :, None]})
except nightjar.Error as error:
    rig.conclude(False, f"the call was refused: {error}")
rig.conclude(
    (got != right).any(),
    f"{(got != right).sum()} of 100 scores differ. They lie in {got.min():.3f} to {got.max():.3f}, "
    f"and those of the plain lists in {right.min():.3f} to {right.max():.3f}",
)
