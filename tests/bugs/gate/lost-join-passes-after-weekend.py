#!/usr/bin/python3
"""`segment` is empty in 30% of a weekday's rows and 48% of a weekend's. On Monday and Tuesday it is
so again, and on Wednesday a join drops every row without a segment. `slices` must refuse that, but
takes the weekend for the start of a roll-out. --control has 30% on every day."""

import numpy as np
from rig import CONTROL, clicks, end, must, named, run, said, scratch, write_csv

rng = np.random.default_rng(1)
SITE, SEGMENT = rng.normal(0, 0.5, 50), np.linspace(-0.6, 0.6, 6)
ROWS = 20000

with scratch():
    train = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    shares = [0.31, 0.31, 0.48, 0.48, 0.31, 0.29, 0.31]
    for day, share in enumerate(shares):
        site, segment = rng.integers(0, 50, ROWS), rng.integers(0, 6, ROWS)
        blank = rng.random(ROWS) < (min(share, 0.31) if CONTROL else share)
        columns = dict(
            click=clicks(rng, -1.5 + SITE[site] + np.where(blank, -0.3, SEGMENT[segment])),
            site=np.array(named("s", site)),
            user=np.array(named("u", rng.integers(0, 10**6, ROWS))),
            segment=np.where(blank, "", named("k", segment)),
        )
        if day < len(shares) - 1:
            write_csv(f"logs/{day}.csv", columns)
            must(*train, "--data", f"logs/{day}.csv")
    write_csv("logs/bad.csv", {name: column[~blank] for name, column in columns.items()})
    bad = run(*train, "--data", "logs/bad.csv")
    if bad.returncode == 0:
        end(1, f"the night that lost {blank.mean():.0%} of its rows was published")
    end(0 if "lacks values" in bad.stderr else 2, f"exit {bad.returncode}: {said(bad)}")
