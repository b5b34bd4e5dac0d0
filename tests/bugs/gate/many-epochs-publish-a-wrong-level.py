#!/usr/bin/python3
"""A fixed bug, as its tester described it.

`lr` trains 20 epochs over a night that keeps one unclicked row in 1,000. The ids tell nothing of
the clicks. The model predicts nearly twice the clicks of new rows, and the gate publishes it.

Kind: wrong answer
--control: one epoch.
"""

import numpy as np
import rig

rng = np.random.default_rng(5)
click = np.arange(10_000) % 2
weights = np.where(click, 1, 1000)
for name in "night.csv", "new.csv":
    values = rng.integers(0, 300, (len(click), 12)).T
    ids = {f"c{n}": rig.named("x", own) for n, own in enumerate(values)}
    rig.write_csv(name, dict(click=click, n=weights, **ids))
data = ["--data", "night.csv", "--format", "csv", "--label", "click", "--weight", "n"]
job = ["--epochs", 1 if rig.CONTROL else 20, "--workers", 1, "--servers", 2]
result = rig.run("train", *data, *job, "--accept", "constant", "--out", "m")
if result.code not in (0, 3):
    rig.give_up(f"exit {result.code}: {rig.said(result)}")
ratio = rig.predict("m/versions/1.json", "new.csv") @ weights / click.sum()
is_wrong = abs(ratio - 1) > 0.2
rig.end(result.code == 0 and is_wrong, f"new rows score {ratio:.3f}; exit {result.code}")
