#!/usr/bin/python3
"""A fixed bug, as its tester described it.

WRONG ANSWER: with `--weight`, `deep` is published at the chance click rate of its last rows.

A steady night keeps one row in 100 and gives each a weight of 100. It has no column of times. The
job exits 0, and its model predicts up to 25% too few or too many clicks, on the night's own kind of
rows. The same rows without `--weight`, `lr` with it, and release 0.5.0 are all within 3%.
Weights that vary from row to row do the same, even if their mean is 1.

It breaks the promise in docs/reference/deep.md that the level of such a job "follows the counted
clicks of the job's eighths where those differ beyond chance". Here they differ only by chance.

With --control the same rows are trained without their weights.
"""

import numpy as np
from rig import CONTROL, CannotJudge, begin, conclude, predict, run, said, write_csv
from rig.planted_pairs import World

begin(240)
ROWS, BIAS = 250000, -6.0
world, found = World(sizes=(500, 100, 50, 20)), []
write_csv("new.csv", world.draw(np.random.default_rng(99), 100000, BIAS)[0])
for seed in range(8):
    rng = np.random.default_rng(seed)
    columns, chances = world.draw(rng, ROWS, BIAS)
    labels = (rng.random(ROWS) < chances) * 1
    write_csv("night.csv", dict(click=labels, **columns, w=[100] * ROWS))
    options = ["--label", "click", "--model", "deep", "--ignore" if CONTROL else "--weight", "w"]
    result = run("train", "--format", "csv", "--data", "night.csv", "--out", f"m{seed}", *options)
    if result.code == 0:
        found.append(predict(f"m{seed}", "new.csv").mean() / labels.mean())
    elif result.code not in (2, 3):
        raise CannotJudge(said(result))
conclude(
    sum(abs(ratio - 1) > 0.04 for ratio in found) >= 2,
    "over their nights' click rates, the models of steady nights predict "
    + ", ".join(f"{ratio:.3f}" for ratio in found),
)
