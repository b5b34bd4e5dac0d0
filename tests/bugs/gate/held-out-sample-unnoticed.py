#!/usr/bin/python3
"""Held-out rows that are all in --data pass the gate if they are a small share of the night.

The night has 80 MB, so every row is compared. --control draws 100,000 held-out rows instead of 5,000.
"""

import os
import sys

import numpy as np
from rig import CONTROL, clicks, end, report, run, said, scratch, write_csv

rng = np.random.default_rng(1)
ROWS, HELD = 2500000, 1000 if "--few" in sys.argv else 5000
user, ad, site = (
    rng.integers(0, 1000000, ROWS),
    rng.integers(0, 2000, ROWS),
    rng.integers(0, 50, ROWS),
)
table = dict(
    click=clicks(rng, -1.5 + rng.normal(0, 0.5, 2000)[ad]),
    user_id=user,
    ad_id=ad,
    site_id=site,
    request_id=rng.integers(10**12, 10**13, ROWS),
)

with scratch():
    write_csv("night.csv", table)
    chosen = np.sort(rng.choice(ROWS, 100000 if CONTROL else HELD, replace=False))
    write_csv("held.csv", {name: values[chosen] for name, values in table.items()})
    result = run(
        "train",
        "--format",
        "csv",
        "--label",
        "click",
        "--data",
        "night.csv",
        "--eval",
        "held.csv",
        "--out",
        "m",
    )
    if result.returncode == 2 and "held-out-overlap" in result.stderr:
        end(0, "refused by held-out-overlap")
    if result.returncode != 0:
        end(2, f"could not judge: exit {result.returncode}: {said(result)}")
    end(
        1,
        f"all {len(chosen)} held-out rows are in the night of {os.path.getsize('night.csv') >> 20} MiB; "
        f"published with held-out AUC {report('m')['eval']['auc']:.3f}, where the truth gives about 0.64",
    )
