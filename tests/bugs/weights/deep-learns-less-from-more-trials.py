#!/usr/bin/python3
"""A fixed bug, as its tester described it.

WRONG ANSWER: `deep` learns less from a report with `--trials`, the more showings its rows sum.

Each of 500,000 rows sums 1,000 showings of an ad. The job exits 0 and publishes a model that has
found none of the interactions: its held-out loss is that of `lr`, 3% above that of the same job on
a report with only 10 showings a row, and 3.6% above that of a like network that PyTorch trains in
order. With 100,000 showings a row, or with a skewed number whose median is 150, it is 7% and 3%
worse than `lr`. `lr` and `fm` get better with more showings, as they should.

It breaks the promise that `deep` matches the held-out loss of a like network that PyTorch trains in
order (README.md, docs/reference/deep.md). docs/your-logs.md offers `--trials` for such reports.

With --control the rows sum 20 showings.
"""

import numpy as np
from rig import CONTROL, begin, conclude, write_csv
from rig.planted_pairs import World, held_out_loss

begin(200)
world, showings = World(), 20 if CONTROL else 1000


def write_report(name, seed, rows, trials):
    rng = np.random.default_rng(seed)
    columns, chances = world.draw(rng, rows)
    write_csv(name, dict(clicks=rng.binomial(trials, chances), **columns, shown=[trials] * rows))


def loss_of(model, trials):
    options = ["--label", "clicks", "--trials", "shown", "--eval", "held-out.csv"]
    return held_out_loss(f"{model}{trials}", "--data", f"{trials}.csv", "--model", model, *options)


write_report("held-out.csv", 3, 100000, 1000)
for trials in (10, showings):
    write_report(f"{trials}.csv", 2, 500000, trials)
few, many, linear = loss_of("deep", 10), loss_of("deep", showings), loss_of("lr", showings)
if many is None:
    conclude(False, "the job was refused")
conclude(
    many > 1.01 * few,
    f"deep's held-out loss is {many:.4f} with {showings} showings a row, and {few:.4f} with 10 "
    f"({many / few - 1:+.1%}); lr has {linear:.4f} with {showings}",
)
