#!/usr/bin/python3
"""`deep` is admitted and first placed by an estimate of its embeddings. Half of the rows have one of
500 ids, and half one of 100,000. The rows are long, so a megabyte has only about 5,000 of them, in
which the rare ids hardly recur. The job must not end with a quarter more than the estimate.

--control: all rows have one of the 500.
"""

import numpy as np
import rig

ROWS = 500_000
rng = np.random.default_rng(1)
ids = rng.integers(0, rng.choice([500, 500 if rig.CONTROL else 100_000], (2, ROWS)))
columns = {f"c{n}": rig.named("x" * 100, own) for n, own in enumerate(ids)}
rig.write_csv("night.csv", dict(click=rig.clicks(rng, np.full(ROWS, -1)), **columns))
data = ["--data", "night.csv", "--format", "csv", "--label", "click", "--accept", "all"]
rig.must("train", *data, "--model", "deep", "--layers", 8, "--min-count", 3, "--out", "m")
expected = int(rig.report("m")["model"]["job"]["matrices"][0]["expected_rows"])
admitted = sum((np.bincount(own) >= 3).sum() for own in ids)
rig.end(admitted > 1.25 * expected, f"{expected} embeddings were planned for, and {admitted} came")
