#!/usr/bin/python3
"""Replacing an `lr` series by `deep`, on the very same logs, is refused if they have a list.

Three nights of `lr` are in the folder. A job of `--model deep` without --init then reads those three
files and the next night's. It exits 2: "unseen: the usual values of 'tags' are gone, and others take
their place". No value has changed. The message advises `accept = ["unseen:tags"]` in the job file,
which would switch a sound check off for good. Going from `deep` to `lr` is refused too.

Kind: false refusal, with an untrue statement.
--control: retrains as `fm`.
"""

import numpy as np
from rig import CONTROL, clicks, end, must, named, run, scratch, write_csv

rng = np.random.default_rng(1)
SITE, TAG = rng.normal(0, 0.5, (2, 30))

with scratch():
    train = ["train", "--format", "csv", "--label", "click", "--out", "m"]
    paths = [f"{night}.csv" for night in range(4)]
    for path in paths:
        site, tags = rng.integers(0, 30, 15000), rng.integers(0, 30, (15000, 2))
        lists = ['"[' + ", ".join(named("t", row)) + ']"' for row in tags]
        labels = clicks(rng, -2 + SITE[site] + TAG[tags].sum(1))
        write_csv(path, dict(click=labels, site=named("s", site), tags=lists))
    for path in paths[:3]:
        must(*train, "--init", "m", "--data", path)
    result = run(*train, "--model", "fm" if CONTROL else "deep", "--data", *paths)
    if result.code == 0:
        end(0, "the new model was published")
    objections = [line.strip() for line in result.text.splitlines() if "unseen: " in line]
    end(1 if objections else 2, f"the job exited {result.code}: {(objections or [result.last])[0]}")
