#!/usr/bin/python3
"""Totals in the order that GROUP BY site, ad leaves them give a model that is far from calibrated.

Three data sets, each of 120,000 rows and over 100,000 clicks. --control shuffles the rows.
"""

import numpy as np
from rig import CONTROL, end, named, predict, run, said, scratch, sigmoid, write_csv

ratios = []
for seed in (1, 2, 3):
    rng = np.random.default_rng(seed)
    sites, ads = rng.normal(0, 0.5, 30), rng.normal(0, 0.5, 4000)
    cells = rng.permutation(120000) if CONTROL else np.arange(120000)
    site, ad = np.divmod(cells, 4000)
    shown = rng.integers(200, 1000, 120000)
    clicked = rng.binomial(shown, sigmoid(-6.5 + sites[site] + ads[ad]))
    with scratch():
        write_csv(
            "day.csv",
            dict(
                site=named("site", site),
                ad=named("creative", ad),
                impressions=shown,
                clicks=clicked,
            ),
        )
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
            continue
        if result.returncode != 0:
            end(2, f"could not judge: exit {result.returncode}: {said(result)}")
        ratios.append(predict("m", "day.csv") @ shown / clicked.sum())
        print(f"{clicked.sum()} clicks; closing sample: {'ends on' in result.stderr}")
end(
    1 if any(abs(ratio - 1) > 0.08 for ratio in ratios) else 0,
    "published models predict "
    + ", ".join(f"{ratio:.2f}" for ratio in ratios)
    + " times the clicks of their own training rows",
)
