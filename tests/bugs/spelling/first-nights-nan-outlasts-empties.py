#!/usr/bin/python3
"""A series begins with a file that has NaN for a missing id, as NumPy and Polars write it. All later
nights come from pandas, which leaves the field empty. A frame's NaN still gets the first night's
feature, so the frame scores otherwise than the file that it was read from.

Kind: wrong answer
--control: the first night leaves the field empty too.
"""

import numpy as np
import rig

import nightjar

rng = np.random.default_rng(1)
words = "train --format csv --label click --categorical shop --init m --out m".split()
for day in 1, 2, 3, 4:
    missing = "NaN" if day == 1 and not rig.CONTROL else ""
    shop = rng.choice([missing, *(f"{number}.0" for number in range(9))], 20_000)
    click = rig.clicks(rng, np.where(shop == missing, 0, -2))
    rig.write_csv(f"logs/2024-01-0{day}.csv", dict(click=click, shop=shop))
    rig.must(*words, "--expire-after", 2, "--data", f"logs/2024-01-0{day}.csv")
model = nightjar.load("m")
learnt = model.predict({"shop": [""]})[0]
typed = model.predict({"shop": np.array([np.nan])})[0]
rig.end(abs(typed - learnt) > 0.02, f"the float scores {typed:.2f}, the empty field {learnt:.2f}")
