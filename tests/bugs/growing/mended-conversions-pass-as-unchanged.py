#!/usr/bin/python3
"""A fixed bug, as its tester described it.

WRONG ANSWER. A trained file whose conversions were mended is taken for unchanged, so the model
keeps the wrong labels and nobody is told.

A series has the labels click and conversion. A day is trained while a fifth of its conversions have
yet to arrive, which the gate lets pass. The writer then rewrites that day's files with all
conversions. `train --only-new` says "No new files have arrived" and exits 0. If a single click is
mended in the same files, it exits 2, names them, and points to `replay`.

It breaks O2: a trained file with other rows makes the run exit 2, and only one with "the same rows"
is left out (docs/reference/growing-folders.md). Labels that come late are the usual reason for
which logs of conversions are rewritten.

--control mends one click as well, which is noticed.
"""

import numpy as np
import rig
from rig.impression_logs import deliver, funnel, outputs, without

rig.begin(110)
train = ["train", "--data", "logs", "--format", "csv", "--model", "deep", "--only-new"]
train += ["--label", "click", "--label", "conversion:given=click", "--init", "m", "--out", "m"]

deliver("logs/date=2024-03-04/part-0.csv", without(funnel(4, 48000), "value"))
rig.must(*train)

name, whole = "logs/date=2024-03-05/part-0.csv", without(funnel(5, 48000), "value")
is_late = np.arange(len(whole["click"])) % 5 == 0
deliver(name, whole | {"conversion": np.where(is_late, 0, whole["conversion"])})
rig.must(*train)

clicks = whole["click"].copy()
if rig.CONTROL:
    clicks[np.argmin(clicks)] = 1
deliver(name, whole | {"click": clicks})
after = rig.run(*train)

clicked = whole["click"] > 0
ratio = outputs("m", whole)[clicked, 1].mean() / whole["conversion"][clicked].mean()
rig.conclude(
    after.code == 0 and ratio < 0.93,
    f"after {whole['conversion'][is_late].sum()} conversions were added to a trained file, the run "
    f"exited {after.code}, and the model predicts {ratio:.2f} of them all: {after.last[:70]}",
)
