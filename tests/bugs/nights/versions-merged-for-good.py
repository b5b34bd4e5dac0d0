#!/usr/bin/python3
"""A category's first night has the app version 4.10, but no 4.1. Later nights have both, and 4.10 clicks far more. The
two must score differently. --control has both on the first night too."""

import numpy as np
from nightly_kit import CONTROL, clicks, end, must, named, predict, scratch, write_csv

rng = np.random.default_rng(1)
SITE, ROWS = rng.normal(0, 0.5, 50), 20000
NAMES = np.array(["4.10", "4.2", "4.9", "4.1"])

with scratch():
    write_csv("two.csv", dict(site=["s1", "s1"], version=NAMES[[3, 0]]))
    train = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    for number in range(3):
        site = rng.integers(0, 50, ROWS)
        version = rng.integers(0, 4 if number or CONTROL else 3, ROWS)
        labels = clicks(rng, -2 + SITE[site] + 1.5 * (version == 0))
        columns = dict(click=labels, site=named("s", site), version=NAMES[version])
        write_csv(f"{number}.csv", columns)
        must(*train, "--data", f"{number}.csv", "--categorical", "version", "--accept", "all")
    early, late = predict("m", "two.csv")
    end(int(late < 2 * early), f"4.1 scores {early:.3f}, and 4.10 {late:.3f}")
