#!/usr/bin/python3
"""In a second night without --eval, two of six columns that predict clicks are on the wrong rows. The
gate must refuse that night.

--control shuffles all six, which must be refused too.
"""

import json

import numpy as np
from rig import CONTROL, clicks, end, must, run, said, scratch, write_csv

rng = np.random.default_rng(1)
ROWS = 50000
effects = rng.normal(0, 0.5, (6, 50))


def night(name, shuffled=0):
    ids = rng.integers(0, 50, (6, ROWS))
    labels = clicks(rng, np.take_along_axis(effects, ids, 1).sum(0) - 3)
    ids[:shuffled] = rng.permuted(ids[:shuffled], axis=1)
    write_csv(name, {"click": labels} | {f"id{n}": column for n, column in enumerate(ids)})


def loss():
    return json.loads(must("eval", "m", "--data", "sound.csv", "--json").stdout)["logloss"]


with scratch():
    job = ["train", "--format", "csv", "--label", "click", "--out", "m"]
    night("first.csv"), night("sound.csv"), night("second.csv", 6 if CONTROL else 2)
    must(*job, "--data", "first.csv")
    before = loss()
    second = run(*job, "--data", "second.csv", "--init", "m")
    if second.returncode != 0:
        end(0 if "quality gate" in second.stderr else 2, said(second))
    after = loss()
    end(
        1,
        f"it was published, and the loss on sound rows went from {before:.4f} to {after:.4f}",
    )
