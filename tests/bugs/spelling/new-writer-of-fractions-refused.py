#!/usr/bin/python3
"""A writer goes from 9.6 to 9.60 during the second night. The third night has only the new spelling, and must be
published. --control changes between two nights."""

import numpy as np
from rig import CONTROL, clicks, end, must, named, run, said, scratch, write_csv

rng = np.random.default_rng(1)
SITE = rng.normal(0, 0.5, 50)
TRAIN = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
NAMES, ROWS = np.array(["0.5", "1.5", "2.5", "9.6"], object), 20000

with scratch():
    for number, old_rows in enumerate([ROWS, ROWS if CONTROL else 19000, 0]):
        site, price = rng.integers(0, 50, ROWS), rng.integers(0, 4, ROWS)
        labels, texts = clicks(rng, -2 + SITE[site] + 1.5 * (price == 3)), NAMES[price]
        texts[old_rows:] += "0"
        write_csv(f"{number}.csv", dict(click=labels, site=named("s", site), price=texts))
        done = (run if number == 2 else must)(
            *TRAIN, "--data", f"{number}.csv", "--categorical", "price"
        )
    end(int(done.returncode != 0), f"exit {done.returncode}: {said(done)}")
