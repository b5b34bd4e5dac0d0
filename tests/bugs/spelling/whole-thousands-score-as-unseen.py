#!/usr/bin/python3
"""Ids that are all whole thousands, written as 2.000, are read as 2 and score as unseen.

A file and a dict must each be refused. A model that learnt 2 must still read a decimal's 2.000.

Kind: wrong answer
--control: the thousands are marked with commas.
"""

import numpy as np
import rig

import nightjar

rng = np.random.default_rng(1)
numbers = rng.integers(1, 60, 8000)
labels = rig.clicks(rng, numbers % 2 * 2.0 - 2)
texts = [f"{number}{',' if rig.CONTROL else '.'}000" for number in numbers]
rig.write("scored.csv", "click;ad\n" + "".join(f"0;{text}\n" for text in texts))
faults = []
for unit in (1000,) if rig.CONTROL else (1000, 1):
    rig.write_csv(f"{unit}.csv", dict(click=labels, ad=numbers * unit))
    rig.must(*f"train --format csv --label click --data {unit}.csv --out m{unit}".split())
    model = nightjar.load(f"m{unit}")
    learnt = model.predict(f"{unit}.csv")
    for kind, data in (("file", "scored.csv"), ("dict", {"ad": texts})):
        try:
            if abs(model.predict(data) - learnt).max() > 1e-6:
                faults.append(f"in units of {unit}, a {kind} scores as unseen")
        except nightjar.Error as error:
            if unit == 1:
                faults.append(f"a {kind} of decimals is refused: {error}")
rig.end(bool(faults), "; ".join(faults))
