#!/usr/bin/python3
"""A [[matrix]] table's l1 and size do not apply to the items of the list column that it names.

The table gives the tags an l1 that no gradient reaches. --control has the tags as a plain column.
"""

import numpy as np
from rig import CONTROL, clicks, end, named, predict, run, said, scratch, write_csv

rng = np.random.default_rng(1)
ROWS, SITE, TAG = 100000, rng.normal(0, 0.6, 50), rng.normal(0, 0.8, 300)
site, tag = rng.integers(0, 50, ROWS), rng.integers(0, 300, ROWS)

with scratch():
    write_csv(
        "day.csv",
        dict(
            click=clicks(rng, -1.5 + SITE[site] + TAG[tag]),
            site=named("s", site),
            tags=named("t", tag),
        ),
    )
    write_csv("tags.csv", dict(site=["s1"] * 300, tags=named("t", range(300))))
    with open("job.toml", "w") as file:
        file.write(
            'format = "csv"\nlabel = "click"\n'
            + ("" if CONTROL else 'list = "tags:;"\n')
            + '[[matrix]]\nname = "sites"\ncolumns = ["site"]\nsize = 100_000\n'
            '[[matrix]]\nname = "tags"\ncolumns = ["tags"]\nsize = 1_000_000\nl1 = 1e6\n'
        )
    result = run("train", "job.toml", "--data", "day.csv", "--out", "m")
    if result.returncode != 0:
        end(0 if result.returncode == 2 else 2, f"exit {result.returncode}: {said(result)}")
    chances = predict("m", "tags.csv")
    weighted = int((np.abs(chances - np.median(chances)) > 1e-6).sum())
    end(
        1 if weighted > 30 else 0,
        f"{weighted} of 300 tags have a weight, under l1 = 1e6 for their matrix",
    )
