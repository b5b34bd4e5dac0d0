#!/usr/bin/python3
"""`price` is one of ten whole amounts, so it is read as a category. It goes over to cents for three
nights and back, and both changes are accepted. Three nights later it is in cents again by mistake.
`unseen` must refuse that. --control has the mistake a night later."""

import numpy as np
from rig import CONTROL, clicks, end, must, named, run, said, scratch, write_csv

rng = np.random.default_rng(1)
ADS, ROWS = rng.normal(0, 0.7, 200), 6000
PRICES = np.array([2, 3, 5, 8, 10, 15, 20, 25, 30, 50])

with scratch():
    train = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    units = [1] * 3 + [100] * 3 + [1] * (3 + CONTROL) + [100]
    for day, unit in enumerate(units):
        ad, size = rng.integers(0, 200, ROWS), rng.normal(0, 0.5, ROWS)
        columns = dict(
            click=clicks(rng, ADS[ad] + size - 2),
            user=named("u", rng.integers(0, 10**6, ROWS)),
            ad=named("a", ad),
            price=PRICES[np.clip((4 * size + 5).astype(int), 0, 9)] * unit,
        )
        write_csv(f"{day}.csv", columns)
        if day < len(units) - 1:
            must(*train, "--data", f"{day}.csv", *(["--accept", "unseen"] if day in (3, 6) else []))
    bad = run(*train, "--data", f"{day}.csv")
    if bad.returncode == 0:
        end(1, "the night in cents was published")
    end(0 if "'price'" in bad.stderr else 2, f"exit {bad.returncode}: {said(bad)}")
