#!/usr/bin/python3
"""Polars writes a float's NaN to CSV as NaN. Under --categorical that is a value of its own, but
the frame's NaN is empty, and scores as the column's average.

Kind: wrong answer
--control: the column's type is inferred.
"""

import numpy as np
import rig

import nightjar

rng = np.random.default_rng(1)
shop = rng.choice(["NaN", *(f"{number}.0" for number in range(9))], 20_000)
rig.write_csv("a.csv", dict(click=rig.clicks(rng, np.where(shop == "NaN", 0, -2)), shop=shop))
declared = [] if rig.CONTROL else ["--categorical", "shop"]
rig.must(*"train --data a.csv --format csv --label click --out m".split(), *declared)
model = nightjar.load("m")
learnt = model.predict({"shop": ["NaN"]})[0]
try:
    typed = model.predict({"shop": np.array([np.nan])})[0]
except nightjar.Error as error:
    rig.end(0, f"refused: {error}")
rig.end(abs(typed - learnt) > 0.01, f"the float scores {typed:.2f}, and its text {learnt:.2f}")
