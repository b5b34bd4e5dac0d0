#!/usr/bin/python3
"""A weekly job from nothing, on the last seven days, is refused if it has over 1,000 files.

--control has 100 files a day instead of 150.
"""

import numpy as np
from rig import CONTROL, clicks, end, must, named, report, run, said, scratch, write_csv

rng = np.random.default_rng(1)
SITE, AD = rng.normal(0, 0.6, 50), rng.normal(0, 0.6, 200)


def days(first, last):
    return [f"logs/2027-01-{day:02}" for day in range(first, last + 1)]


with scratch():
    for folder in days(1, 9):
        for part in range(100 if CONTROL else 150):
            site, ad = rng.integers(0, 50, 150), rng.integers(0, 200, 150)
            write_csv(
                f"{folder}/part-{part:05}.csv",
                dict(
                    click=clicks(rng, -1.5 + SITE[site] + AD[ad]),
                    site=named("s", site),
                    ad=named("a", ad),
                    user=named("u", rng.integers(0, 500, 150)),
                ),
            )
    train = ["train", "--format", "csv", "--label", "click", "--out", "m"]
    must(*train, "--data", *days(1, 7))
    must(*train, "--data", *days(8, 8), "--init", "m", "--accept", "volume")
    result = run(*train, "--data", *days(3, 9), "--accept", "all")
    if result.returncode == 2 and "already holds" in result.stderr:
        end(
            1,
            "a job without --init, on other files, exited 2: "
            + result.stderr[result.stderr.index("already holds") :].split(":")[0],
        )
    if result.returncode != 0 or report("m")["version"] != 3:
        end(2, f"could not judge: exit {result.returncode}: {said(result)}")
    end(0, "the new window was trained and published")
