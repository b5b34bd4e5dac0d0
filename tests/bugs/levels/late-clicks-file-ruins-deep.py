#!/usr/bin/python3
"""A fixed bug, as its tester described it.

WRONG ANSWER. A last file that holds only clicks makes `deep` publish a model that is worse than a
constant, and the gate does not refuse it.

Each night is a folder with two files and no column of times. The second file has the quarter of the
clicks that were joined late, which is 1.4% of the rows. Both of two nights exit 0 without a
warning. On held-out rows the model then predicts about 2.7 times the true clicks. `lr`, or `deep`
with --level night, is calibrated on such input. This is new since a77cfe63, which gives 0.99 here,
and whose gate refused the model where more clicks came last.

It breaks G3, that a model which is worse than a constant or far from calibrated is refused, and
I18, that rows need no shuffling and input that is filed by its label is mixed. The known limit for
`deep` without a time of day speaks only of input with a daily cycle.

The script accepts a calibrated model, or a refusal. --control leaves those clicks among the others.
"""

import numpy as np
import rig
from rig.impression_logs import ranked, without

rig.begin(115)
rng = np.random.default_rng(4)


def rows_of(seed, count):
    log = without(ranked(seed, count), "conversion", "value")
    return log | {"click": log["click"] * (rng.random(count) < 0.15)}


held_out = rows_of(9, 60000)
rig.write_csv("held-out.csv", held_out)
for night in (1, 2):
    log = rows_of(night, 400000)
    chosen = rng.random(400000)
    is_late = chosen < 0.014 if rig.CONTROL else (chosen < 0.25) & (log["click"] > 0)
    for name, rows in [("part-0", ~is_late), ("part-1-late", is_late)]:
        rig.write_csv(f"{night}/{name}.csv", {key: values[rows] for key, values in log.items()})
    options = [
        "--format",
        "csv",
        "--label",
        "click",
        "--model",
        "deep",
        "--init",
        "m",
        "--out",
        "m",
    ]
    job = rig.run("train", "--data", night, *options)
    if job.code in (2, 3) and not rig.CONTROL:
        if night == 1:
            rig.conclude(False, f"refused: {rig.said(job)}")
    elif job.code != 0:
        rig.give_up(rig.said(job))

labels, chances = held_out["click"], rig.predict("m", "held-out.csv")
ratio, constant = chances.mean() / labels.mean(), np.full(len(labels), labels.mean())
rig.conclude(
    abs(ratio - 1) > 0.25,
    f"the versions are {rig.versions('m')}, and the current one predicts {ratio:.2f} times the true "
    f"clicks, with a log loss of {rig.log_loss(labels, chances):.3f} where a constant has "
    f"{rig.log_loss(labels, constant):.3f}",
)
