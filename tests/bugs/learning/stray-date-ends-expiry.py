#!/usr/bin/python3
"""One night's file has a run number that reads as a date in 2087. Later nights must still expire.

Each night has 200 new ads, under --expire-after 1. A later night has a mistyped year.
--control has neither.
"""

import numpy as np
from rig import CONTROL, clicks, end, must, named, report, scratch, write_csv

rng = np.random.default_rng(1)
SITE, ROWS = rng.normal(0, 1, 20), 5000

with scratch():
    used = []
    for night in range(8):
        number = 20871105331 if night == 1 and not CONTROL else 10871105331 + night
        year = 2062 if night == 3 and not CONTROL else 2022
        data = f"{year}-12-0{night + 1}/run-{number}.csv"
        site, ad = rng.integers(0, 20, ROWS), rng.integers(0, 200, ROWS) + 200 * night
        labels = clicks(rng, SITE[site] - 1)
        write_csv(data, dict(click=labels, site=named("s", site), ad=named("a", ad)))
        options = ["--format", "csv", "--label", "click", "--expire-after", 1, "--accept", "unseen"]
        must("train", *options, "--data", data, "--init", "m", "--out", "m")
        used.append(report("m")["table"]["used"])
    day = report("m")["model"]["job"]["matrices"][0]["day"]
    end(int(used[-1] > 700), f"weights in use by night: {used}; the model's day is {day}")
