#!/usr/bin/python3
"""A fixed bug, as its tester described it.

WRONG ANSWER: several epochs of `deep` learn rows by heart if the rows have a large `--weight`.

A night of 100,000 rows has a site that predicts, and eight columns of rare ids that do not. It keeps
one row in 100, clicked or not, and gives each a weight of 100. With `--epochs 3` the job exits 0 and
publishes a model whose loss on new rows is 20% above that of one epoch, and well above that of a
constant. It predicts two thirds of their clicks. Without the weights, three epochs are as good as one.
Release 0.5.0 demanded `--eval` for several epochs, and this one no longer does. With it, the gate
refuses this model.

It breaks the promise in docs/reference/deep.md that each epoch starts the embeddings afresh, so that
the network does not learn to read a row's label there, and that only a frequent value keeps a trace
of its embedding: "about a quarter with 2,000 clicks".

With --control the same rows are trained without their weights.
"""

import numpy as np
from rig import (
    CONTROL,
    CannotJudge,
    begin,
    clicks,
    conclude,
    log_loss,
    named,
    predict,
    run,
    said,
    write_csv,
)

begin(240)
ROWS = 100000
rng = np.random.default_rng(1)
SITE = rng.normal(0, 0.6, 30)


def write_night(name):
    site = rng.integers(0, 30, ROWS)
    labels = clicks(rng, -2 + SITE[site])
    rare = {f"id{n}": named("v", rng.integers(0, 40000, ROWS)) for n in range(8)}
    write_csv(name, dict(click=labels, site=named("s", site), **rare, w=[100] * ROWS))
    return labels


write_night("night.csv")
labels, losses = write_night("new.csv"), {}
for epochs in (1, 3):
    options = ["--model", "deep", "--epochs", epochs, "--level", "night", "--out", f"m{epochs}"]
    options += ["--ignore" if CONTROL else "--weight", "w"]
    result = run("train", "--format", "csv", "--label", "click", "--data", "night.csv", *options)
    if result.code in (2, 3):
        conclude(False, f"the job of {epochs} epochs was refused: {said(result)}")
    if result.code != 0:
        raise CannotJudge(said(result))
    chances = predict(f"m{epochs}", "new.csv")
    losses[epochs] = log_loss(labels, chances)
conclude(
    losses[3] > 1.01 * losses[1],
    f"on new rows the loss is {losses[3]:.4f} after three epochs, and {losses[1]:.4f} after one "
    f"({losses[3] / losses[1] - 1:+.1%}); a constant has "
    f"{log_loss(labels, np.full(ROWS, labels.mean())):.4f}; three epochs predict "
    f"{chances.mean() / labels.mean():.2f} of the clicks",
)
