#!/usr/bin/python3
"""Release 0.2.0 has learnt two dated rankers, with 96% and 4% of the rows. A like night after the upgrade must keep
them apart. tests/released/dated-rankers.tar.xz holds the model that 0.2.0 (71d9c1c) trained with OPTIONS on the file
0.csv that is written below. --control has 90% and 10% on the second night."""

import os
import tarfile

import numpy as np
from rig import CONTROL, ROOT, clicks, end, must, named, predict, scratch, write_csv

ARCHIVE = os.path.join(ROOT, "tests/released/dated-rankers.tar.xz")
OPTIONS = ["--format", "csv", "--label", "click", "--out", "m"]
rng = np.random.default_rng(1)
SITE, ROWS = rng.normal(0, 0.5, 50), 20000
NAMES = np.array(["rank-2026-05-11", "rank-2026-08-17"])


def write(path, share):
    site, ranker = rng.integers(0, 50, ROWS), (rng.random(ROWS) > share).astype(int)
    labels = clicks(rng, -1.5 + SITE[site] + 0.8 * ranker)
    write_csv(path, dict(click=labels, site=named("s", site), ranker=NAMES[ranker]))


def effect():
    chances = predict("m", "two.csv")
    return float(np.diff(np.log(chances / (1 - chances)))[0])


with scratch():
    write_csv("two.csv", dict(site=["s1", "s1"], ranker=NAMES))
    write("0.csv", 0.04)
    write("1.csv", 0.1 if CONTROL else 0.04)
    with tarfile.open(ARCHIVE) as archive:
        archive.extractall()
    before = effect()
    if before < 0.4:
        end(2, f"could not judge: 0.2.0's log odds differ by {before:.2f}")
    must("train", *OPTIONS, "--init", "m", "--data", "1.csv", "--accept", "uncompared")
    after = effect()
    end(
        int(after < 0.4), f"the log odds differ by {before:.2f}, then {after:.2f}; the truth is 0.8"
    )
