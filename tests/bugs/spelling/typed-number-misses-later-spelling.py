#!/usr/bin/python3
"""In a column of thousands of numbers, a later night brings 4.10 and 01234. A frame has them as 4.1
and 1234, which score as unseen.

Kind: wrong answer
--control: the column has thirty numbers.
"""

import numpy as np
import rig

import nightjar

rng = np.random.default_rng(7)
PLAIN = ["5", "2.5", "2000"] * 50 + list(map(str, range(10_000, 10_030 if rig.CONTROL else 30_000)))
LATER = {"4.10": 4.1, "01234": 1234}
for name, share in (("mon.csv", 0), ("tue.csv", 0.1)):
    is_later = rng.random(40_000) < share
    shop = np.where(is_later, rng.choice([*LATER], 40_000), rng.choice(PLAIN, 40_000))
    rig.write_csv(name, dict(click=rig.clicks(rng, np.where(is_later, -0.5, -2)), shop=shop))
    data = ["--data", name, "--format", "csv", "--label", "click", "--categorical", "shop"]
    rig.must("train", *data, "--init", "m", "--out", "m", "--accept", "click-rate,slices")
model, faults = nightjar.load("m"), []
for text, number in LATER.items():
    learnt = model.predict({"shop": [text]})[0]
    try:
        typed = model.predict({"shop": [number]})[0]
    except nightjar.Error as error:
        print(f"refused: {error}")
        continue
    if abs(typed - learnt) > 0.01:
        faults.append(f"{number} scores {typed:.2f}, and {text} {learnt:.2f}")
rig.end(bool(faults), "; ".join(faults))
