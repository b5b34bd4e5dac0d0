#!/usr/bin/python3
"""In a column of thousands of numbers, a typed 7 scores as unseen beside a later night's 007.

Kind: wrong answer
--control: the column has thirty numbers.
"""

import numpy as np
import rig

import nightjar

rng = np.random.default_rng(7)
PLAIN = ["5"] * 50 + list(map(str, range(1000, 1030 if rig.CONTROL else 21_000)))
for name, share in (("mon.csv", 0), ("tue.csv", 0.05)):
    shop = np.where(rng.random(40_000) < share, "007", rng.choice(PLAIN, 40_000))
    rig.write_csv(name, dict(click=rig.clicks(rng, np.where(shop == "007", -0.5, -2)), shop=shop))
    data = ["--data", name, "--format", "csv", "--label", "click", "--categorical", "shop:number"]
    rig.must("train", *data, "--init", "m", "--out", "m")
model = nightjar.load("m")
typed, learnt = (model.predict({"shop": [value]})[0] for value in (7, "007"))
rig.end(abs(typed - learnt) > 0.01, f"7 scores {typed:.2f}, and 007 {learnt:.2f}")
