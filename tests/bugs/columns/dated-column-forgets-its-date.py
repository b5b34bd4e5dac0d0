#!/usr/bin/python3
"""A learnt column has two dated rankers. The older has 10% of the rows, then 1% for a night, then 4%. There is no new
date, so the column must stay learnt. --control has 3% in place of 1%."""

import numpy as np
from rig import CONTROL, clicks, end, must, named, predict, scratch, write_csv

rng = np.random.default_rng(1)
SITE = rng.normal(0, 0.5, 50)
TRAIN = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
NAMES, ROWS = np.array(["rank-2026-05-11", "rank-2026-08-17"]), 20000

with scratch():
    write_csv("two.csv", dict(site=["s1", "s1"], ranker=NAMES))
    effects = []
    for number, share in enumerate([0.1, 0.1, 0.03 if CONTROL else 0.01, 0.04, 0.04]):
        site, ranker = rng.integers(0, 50, ROWS), (rng.random(ROWS) > share).astype(int)
        labels = clicks(rng, -1.5 + SITE[site] + 0.8 * ranker)
        write_csv(f"{number}.csv", dict(click=labels, site=named("s", site), ranker=NAMES[ranker]))
        must(*TRAIN, "--data", f"{number}.csv")
        chances = predict("m", "two.csv")
        effects.append(round(float(np.diff(np.log(chances / (1 - chances)))[0]), 2))
    end(int(effects[-1] < 0.4), f"the log odds differ by {effects}; the truth is 0.8")
