#!/usr/bin/python3
"""A night of 8 MB has 4.10 in a hundred rows that its sample misses. A typed 4.1 is then not in
doubt, and scores as unseen.

Kind: wrong answer
--control: the column is declared as shop:number.
"""

import numpy as np
import rig

import nightjar

rng = np.random.default_rng(7)
shop = rng.choice(["5", "2.5", "2000", "4.9"], 200_000).astype(object)
shop[54_000:54_100] = "4.10"
click = rig.clicks(rng, np.where(shop == "4.10", 2, -2))
rig.write_csv("a.csv", dict(click=click, shop=shop, note=["x" * 32] * len(shop)))
column = "shop:number" if rig.CONTROL else "shop"
words = f"--format csv --label click --features shop --categorical {column} --out m"
rig.must("train", "--data", "a.csv", *words.split())
model = nightjar.load("m")
try:
    typed, learnt = (model.predict({"shop": [value]})[0] for value in (4.1, "4.10"))
except nightjar.Error as error:
    rig.end(rig.CONTROL, f"refused: {error}")
rig.end(abs(typed - learnt) > 0.01, f"4.1 scores {typed:.2f}, and 4.10 {learnt:.2f}")
