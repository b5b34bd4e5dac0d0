#!/usr/bin/python3
"""With --l1 1, a warm start at a lower learning rate revives features that were seen once.

--control keeps the rate.
"""

import numpy as np
from rig import CONTROL, clicks, end, must, named, scratch, write_csv

rng = np.random.default_rng(1)
SITE, AD = rng.normal(0, 0.6, 50), rng.normal(0, 0.6, 200)


def write_night(number, rows):
    site, ad = rng.integers(0, 50, rows), rng.integers(0, 200, rows)
    write_csv(
        "night.csv",
        dict(
            click=clicks(rng, -1.5 + SITE[site] + AD[ad]),
            site=named("s", site),
            ad=named("a", ad),
            request=named(f"r{number}-", range(rows)),
        ),
    )


def weights():
    return len(must("dump", "m").stdout.splitlines())


with scratch():
    train = [
        "train",
        "--format",
        "csv",
        "--label",
        "click",
        "--init",
        "m",
        "--out",
        "m",
        "--data",
        "night.csv",
        "--l1",
        1,
        "--weights",
        2**26,
    ]
    write_night(1, 200000)
    must(*train)
    before = weights()
    write_night(2, 100000)
    must(*train, *([] if CONTROL else ["--learning-rate", 0.03]))
    after = weights()
    end(
        1 if after > 3 * before else 0,
        f"weights that are not zero: {before}, then {after}; only 250 features were seen more than once",
    )
