#!/usr/bin/python3
"""A column that holds two dates, such as the start of each of two campaigns, teaches nothing.

Half of the rows have `campaign_start` 2026-08-03, and the others 2026-08-27. The first are 0.8 higher
in log odds. After three nights that exit 0, both get the same score: 0.77 and 1.4 times their clicks.
`deep` does the same. Release 0.3.0 learnt the difference from the same files. Nothing says so.

Kind: wrong answer.
--control: declares the column --categorical.
"""

import numpy as np
from rig import CONTROL, clicks, end, must, named, predict, scratch, write_csv

rng = np.random.default_rng(1)
SITE = rng.normal(0, 0.5, 50)
STARTS = np.array(["2026-08-27", "2026-08-03"])

with scratch():
    train = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    train += ["--categorical", "campaign_start"] * CONTROL
    for night in range(3):
        site, campaign = rng.integers(0, 50, 30000), rng.integers(0, 2, 30000)
        labels = clicks(rng, -2.2 + SITE[site] + 0.8 * campaign)
        columns = dict(click=labels, site=named("s", site), campaign_start=STARTS[campaign])
        write_csv(f"{night}.csv", columns)
        must(*train, "--data", f"{night}.csv")
    write_csv("two.csv", dict(site=["s1", "s1"], campaign_start=STARTS))
    chances = predict("m", "two.csv")
    learnt = float(np.diff(np.log(chances / (1 - chances)))[0])
    end(
        learnt < 0.4,
        f"after three nights the two dates differ by {learnt:.2f} in log odds. The truth is 0.80",
    )
