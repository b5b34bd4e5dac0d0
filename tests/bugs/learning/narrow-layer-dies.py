#!/usr/bin/python3
"""A narrow hidden layer of `deep` died in its first steps, and left a model without interactions.

`--layers 32,1` is how other tools spell a network with one output. Here clicks follow only the pair
of site and ad, so a model that learns it has a loss of about 0.56, and any other 0.69. One
unit may learn it late, so one seed of the four may fail.

--control gives the layer 16 units.
"""

import numpy as np
from rig import CONTROL, CannotJudge, begin, clicks, conclude, named, train, write_csv

begin(300)
rng = np.random.default_rng(1)
for name, rows in ("night", 60_000), ("test", 5000):
    site, ad = rng.integers(4, size=(2, rows))
    margins = (-1) ** (site + ad) + 0.3 * (site % 2 + ad % 2 - 1)
    write_csv(name, dict(click=clicks(rng, margins), site=named("s", site), ad=named("a", ad)))
losses = []
for seed in range(1, 5):
    words = ["--model=deep", "--format=csv", "--label=click", "--data=night", "--eval=test"]
    words += [f"--layers=32,{16 if CONTROL else 1}", f"--seed={seed}", f"--out=m{seed}"]
    code, report, last = train(*words, "--accept=all")
    if code != 0:
        raise CannotJudge(last)
    losses.append(round(report["eval"]["logloss"], 3))
conclude(sorted(losses)[-2] > 0.66, f"the held-out losses of four seeds are {losses}")
