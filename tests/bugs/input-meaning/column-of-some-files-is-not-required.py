#!/usr/bin/python3
"""The logs gain the column `slot` just after midnight, so the night's first small file lacks it and
the other 23 have it. A running scorer whose calls do not give `slot` must stay on version 1, and fail
its check. It used to take up version 2, and to score every row with an empty `slot`.

--control: the first file has the column too.
"""

import itertools
import logging

import numpy as np
import rig

import nightjar

rig.begin(110)
logging.disable()
rng = np.random.default_rng(0)
of_ad, of_slot = rng.normal(0, 0.5, 200), np.array([1.5, 0.5, -0.5, -1, -2])
numbers = itertools.count()


def rows(count, has_slot):
    ads, slots = rng.integers(0, 200, count), rng.integers(0, 5, count)
    columns = {"request": [f"r{next(numbers)}" for _ in ads], "ad": rig.named("a", ads)}
    columns["user"] = rig.named("u", rng.integers(0, 3000, count))
    columns |= {"slot": rig.named("p", slots)} if has_slot else {}
    return columns | {"click": rig.clicks(rng, -2.5 + of_ad[ads] + of_slot[slots])}


for hour in range(24):
    rig.write_csv(f"1/{hour:02}.csv", rows(4000, False))
    rig.write_csv(f"2/{hour:02}.csv", rows(4000 if hour else 5, hour > 0 or rig.CONTROL))
options = (
    "--model deep --format csv --label click --id request --ignore request --init m --out m".split()
)
calls = rows(100_000, False)
clicks = calls.pop("click").sum()
rig.must("train", *options, "--data", "1")
model = nightjar.load("m")
before = model.predict(calls).sum() / clicks
if rig.run("train", *options, "--data", "2").code == 2:
    rig.conclude(False, "the night was refused")
try:
    model.refresh()
    model.check()
except nightjar.Error as error:
    rig.conclude(False, str(error))
after = model.predict(calls).sum() / clicks
rig.conclude(
    model.version == 2,
    f"calls without `slot` are scored by version {model.version}, and check passes. Predicted over "
    f"true clicks went from {before:.2f} to {after:.2f}",
)
