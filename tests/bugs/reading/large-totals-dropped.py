#!/usr/bin/python3
"""With --trials, rows of over a million impressions are skipped, and lost-clicks does not object.

They are under 1% of the lines and hold most of the clicks. --control splits them into smaller rows.
"""

import numpy as np
from rig import CONTROL, end, named, predict, report, run, said, scratch, sigmoid, write_csv

rng = np.random.default_rng(1)
ROWS, LARGE = 30000, 150
site, ad = rng.integers(0, 30, ROWS), rng.integers(20, 1000, ROWS)
shown = 100 + rng.lognormal(6, 1.2, ROWS).astype(int)
large = rng.choice(ROWS, LARGE, replace=False)
ad[large], shown[large] = rng.integers(0, 20, LARGE), rng.integers(1100000, 1900000, LARGE)
SITE, AD = rng.normal(0, 0.4, 30), rng.normal(0, 0.5, 1000)
AD[:20] += 0.8  # The best ads get the most impressions.
if CONTROL:
    shown[large] //= 2
    order = rng.permutation(np.concatenate([np.arange(ROWS), large]))
    site, ad, shown = site[order], ad[order], shown[order]
clicked = rng.binomial(shown, sigmoid(-4.5 + SITE[site] + AD[ad]))

with scratch():
    columns = dict(site=named("s", site), ad=named("a", ad), impressions=shown, clicks=clicked)
    write_csv("day.csv", columns)
    write_csv("requests.csv", {name: columns[name] for name in ("site", "ad")})
    result = run(
        "train",
        "--format",
        "csv",
        "--label",
        "clicks",
        "--trials",
        "impressions",
        "--data",
        "day.csv",
        "--out",
        "m",
    )
    if result.returncode in (2, 3):
        end(0, f"refused (exit {result.returncode}): {said(result)}")
    if result.returncode != 0:
        end(2, f"could not judge: exit {result.returncode}: {said(result)}")
    made = report("m")
    ratio = predict("m", "requests.csv") @ shown / clicked.sum()
    end(
        1 if made["clicks"] < 0.99 * clicked.sum() else 0,
        f"published with {made['rows_skipped']} lines skipped and {made['clicks']} of {clicked.sum()} "
        f"clicks trained; it predicts {ratio:.2f} times the day's clicks",
    )
