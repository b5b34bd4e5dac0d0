#!/usr/bin/python3
"""`model.lookup(..., model.encode(...).columns[i])`, the recipe of client.md, gives zeros for each id of a
`deep` column that is under --share, with no error. The other columns give their embeddings.

Kind: wrong answer. It is the only way, short of copying the hash, to get the vectors of ads for retrieval.
Cause: `encode` leaves out the shared table, so its keys are not in the model.
--control: without --share.
"""

import sys

import numpy as np
import rig

rig.begin(120)
sys.path.insert(0, f"{rig.BUILD}/python")
import nightjar  # noqa: E402

rng = np.random.default_rng(0)
N = 200_000
ad, seen = rng.integers(0, 50, N), rng.integers(0, 50, (N, 3))
history = ["|".join(f"a{a}" for a in row) for row in seen]
click = (rng.random(N) < 0.05 + ad / 250) * 1
rig.write_csv("train.csv", dict(ad=rig.named("a", ad), history=history, click=click))
options = "--model deep --format csv --label click --list history:| --data train.csv --out m"
rig.must("train", *options.split(), *["--share=ad,history"] * (not rig.CONTROL))
model = nightjar.load("m")
rows = model.encode({"ad": [f"a{a}" for a in range(50)], "history": ["a1"] * 50})
vectors = model.lookup("embeddings", rows.columns[model.columns.index("ad")], as_of=rows)
zeros = int((~vectors.any(1)).sum())
rig.end(zeros > 0, f"{zeros} of 50 ads, each trained about 4,000 times, have a vector of zeros")
