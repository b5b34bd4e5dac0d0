#!/usr/bin/python3
"""`ranker` is rank-2026-05-11 or rank-2026-08-17, in any row of any hour. After three nights the older goes from 10% to 4% of the rows.
Their click rates still differ by a factor of two. --control names them rank-a and rank-b."""

import numpy as np
from rig import CONTROL, clicks, end, must, named, predict, scratch, write_csv

rng = np.random.default_rng(1)
SITE, ROWS = rng.normal(0, 0.5, 50), 20000
NAMES = np.array(named("rank-", ["a", "b"] if CONTROL else ["2026-05-11", "2026-08-17"]))

with scratch():
    write_csv("two.csv", dict(site=["s1", "s1"], ranker=NAMES))
    train = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    effects = []
    for number, share in enumerate([0.9, 0.9, 0.9, 0.96]):
        site, ranker = rng.integers(0, 50, ROWS), (rng.random(ROWS) < share).astype(int)
        labels = clicks(rng, -1.5 + SITE[site] + 0.8 * ranker)
        write_csv(f"{number}.csv", dict(click=labels, site=named("s", site), ranker=NAMES[ranker]))
        must(*train, "--data", f"{number}.csv")
        chances = predict("m", "two.csv")
        effects.append(round(float(np.diff(np.log(chances / (1 - chances)))[0]), 2))
    end(
        int(effects[-1] < 0.4),
        f"night by night, the log odds differ by {effects}; the truth is 0.8",
    )
