#!/usr/bin/python3
"""A category has learnt the app version 4.1. From the second night on it also has 4.10, which clicks far more. The two
must score differently. --control has 4.12 in place of 4.10."""

import numpy as np
from nightly_kit import CONTROL, clicks, end, must, named, predict, scratch, write_csv

rng = np.random.default_rng(1)
SITE, ROWS = rng.normal(0, 0.5, 50), 20000
NAMES = np.array(["4.1", "4.2", "4.9", "4.12" if CONTROL else "4.10"])

with scratch():
    write_csv("two.csv", dict(site=["s1", "s1"], version=NAMES[[0, 3]]))
    train = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    for number in range(3):
        site, version = rng.integers(0, 50, ROWS), rng.integers(0, 4 if number else 3, ROWS)
        labels = clicks(rng, -2 + SITE[site] + 1.5 * (version == 3))
        write_csv(
            f"{number}.csv", dict(click=labels, site=named("s", site), version=NAMES[version])
        )
        must(*train, "--data", f"{number}.csv", "--categorical", "version", "--accept", "all")
    early, late = predict("m", "two.csv")
    end(int(late < 2 * early), f"4.1 scores {early:.3f}, and {NAMES[3]} {late:.3f}")
