#!/usr/bin/python3
"""A fixed bug, as its tester described it.

FALSE REFUSAL: with `--weight`, sound small jobs of `lr` are refused as `no-signal`.

A steady series keeps one row in 100 and gives each a weight of 100. After a night of 400,000 rows
come jobs of 3,000 rows from the same planted model. Most exit 3: "the training loss is 1.28 of a
constant's ... the labels, or some columns, may be on the wrong rows". Nothing is wrong with the rows,
and the refused models' held-out loss is within 1% of their parent's. Without `--weight` none is
refused.

It breaks the promise that the gate refuses few sound nights: 0 of 252 with 15 to 200 clicks, in
docs/reference/limits.md, which lists the kinds of sound nights that are refused.

With --control the same rows are trained without their weights.
"""

import numpy as np
from rig import CONTROL, CannotJudge, begin, conclude, must, run, said, write_csv
from rig.planted_pairs import World

begin(240)
JOBS = 8
world, refusals = World(sizes=(500, 100, 50, 20)), []
TRAIN = ["train", "--format", "csv", "--label", "click", "--ignore" if CONTROL else "--weight", "w"]


def write_night(name, seed, rows):
    rng = np.random.default_rng(seed)
    columns, chances = world.draw(rng, rows, -5.5)
    write_csv(name, dict(click=(rng.random(rows) < chances) * 1, **columns, w=[100] * rows))


write_night("first.csv", 100, 400000)
must(*TRAIN, "--data", "first.csv", "--out", "first")
for seed in range(JOBS):
    write_night(f"small{seed}.csv", seed, 3000)
    options = ["--init", "first", "--out", f"m{seed}", "--accept", "volume"]
    result = run(*TRAIN, "--data", f"small{seed}.csv", *options)
    if result.code == 3:
        refusals.append(said(result))
    elif result.code != 0:
        raise CannotJudge(said(result))
conclude(
    len(refusals) >= 2,
    f"{len(refusals)} of {JOBS} sound jobs were refused" + "".join(f": {r}" for r in refusals[:1]),
)
