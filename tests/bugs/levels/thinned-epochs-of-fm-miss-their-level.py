#!/usr/bin/python3
# Open in some runs: how much the factors learn by heart depends on the order of their updates.
"""Two epochs of `fm` over a small, thinned night are published about 14% too high.

The night keeps one unclicked row in 100, and has twelve columns of ids that tell nothing. The model
learns its rows by heart, but too little for the gate to refuse it.

Kind: wrong answer
--control: one epoch.
"""

import numpy as np
import rig

rig.begin(115)
SITE = np.random.default_rng(0).normal(0, 0.7, 20)
rng = np.random.default_rng(5)


def write(name, rows):
    """Returns the weights, and the weighted click rate."""
    site = rng.integers(0, 20, rows)
    click = (rng.random(rows) < rig.sigmoid(SITE[site] - 0.5)) * 1
    weights = np.where(click, 1, 100)
    ids = {f"c{n}": rig.named("x", rng.integers(0, 100, rows)) for n in range(12)}
    rig.write_csv(name, dict(click=click, n=weights, site=rig.named("s", site), **ids))
    return weights, np.average(click, weights=weights)


(_, rate), (weights, _) = write("night.csv", 12_000), write("new.csv", 40_000)
words = "--data night.csv --format csv --label click --weight n --model fm --workers 1 --servers 2"
job = rig.run("train", *words.split(), "--epochs", 1 if rig.CONTROL else 2, "--out", "m")
if job.code not in (0, 3):
    rig.give_up(rig.said(job))
ratio = np.average(rig.predict("m/versions/1.json", "new.csv"), weights=weights) / rate
rig.conclude(job.code == 0 and abs(ratio - 1) > 0.1, f"new rows score {ratio:.2f}; exit {job.code}")
