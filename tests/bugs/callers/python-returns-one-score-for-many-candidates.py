#!/usr/bin/python3
"""After a rollback, Python answers a request of five candidates with one score.

Kind: WRONG ANSWER.

A service scores one user and one ad in each of five slots, and sends the user and the ad once. The
model is rolled back to a version from before the logs had `slot`. `serve` and the C library go on
giving five scores, which are now equal, and so does Python if the user and the ad are repeated. But
with them sent once, model.predict returns an array of one score, with no error. A caller that zips
candidates and scores loses four of the five.

Promise: docs/models-and-serving.md says that an input of one row holds for all rows, that the scores
are the same as if it were repeated, and that all four ways of scoring agree.

--control: the model is not rolled back.
"""

import numpy as np
import rig

import nightjar

rig.begin(100)
rng = np.random.default_rng(0)
of_ad = rng.normal(0, 0.7, 200)
for night in 1, 2:
    ads, slots = rng.integers(0, 200, 30_000), rng.integers(0, 5, 30_000)
    columns = {"user": rig.named("u", rng.integers(0, 900, 30_000)), "ad": rig.named("a", ads)}
    columns |= {"slot": rig.named("p", slots)} if night == 2 else {}
    rig.write_csv(
        f"{night}.csv", columns | {"click": rig.clicks(rng, of_ad[ads] - 1.5 - slots / 4)}
    )
    rig.must("train", *"--format csv --label click --init m --out m".split(), f"--data={night}.csv")
model = nightjar.load("m")
if not rig.CONTROL:
    rig.must("rollback", "m")
    model.refresh()
slots = rig.named("p", range(5))
repeated = model.predict({"user": ["u1"] * 5, "ad": ["a1"] * 5, "slot": slots})
once = model.predict({"user": ["u1"], "ad": ["a1"], "slot": slots})
rig.conclude(
    not np.array_equal(once, repeated),
    f"version {model.version} gives {len(repeated)} scores for five slots with the user and the ad "
    f"repeated, and {len(once)} with them sent once",
)
