#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""`lr` trains four epochs over a night that keeps one unclicked row in 30, with rare ids. New rows are
calibrated, but the gate scores rows that the model has learnt by heart, and refuses it.

Kind: wrong refusal
--control: no ids.
"""

import numpy as np
import rig

rng = np.random.default_rng(1)
click = np.arange(10_000) % 2
weights = np.where(click, 1, 30)
for name in "night.csv", "new.csv":
    values = rng.integers(0, 3 if rig.CONTROL else 30_000, (12, len(click)))
    ids = {f"c{n}": rig.named("x", own) for n, own in enumerate(values)}
    rig.write_csv(name, dict(click=click, n=weights, **ids))
data = ["--data", "night.csv", "--format", "csv", "--label", "click", "--weight", "n"]
result = rig.run("train", *data, "--epochs", 4, "--l2", 3, "--accept", "constant", "--out", "m")
ratio = rig.predict("m/versions/1.json", "new.csv").mean() / np.average(click, weights=weights)
if abs(ratio - 1) > 0.2:
    rig.give_up(f"new rows score {ratio:.3f} times the click rate")
rig.end(result.code != 0, f"new rows score {ratio:.3f}; exit {result.code}: {rig.said(result)}")
