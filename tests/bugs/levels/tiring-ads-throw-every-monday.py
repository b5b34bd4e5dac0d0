#!/usr/bin/python3
"""A fixed bug, as its tester described it.

Fourteen plain nights of `lr`, from a Monday to a Sunday. Two campaigns start each day and run for two
weeks, and each tires by 5% a day, so the overall click rate is the same in every week. Weekends are
14% lower. Sunday's model must predict Monday's clicks within 12%, of which a day's tiring explains 5.

Kind: WRONG ANSWER. Every job exits 0, and Monday is scored about 25% too high, in every campaign. The
other days are within 7%. It comes again on every Monday: in a run of five weeks they had 1.26, 1.25,
1.21 and 1.23. The error follows the trend's size: a plain fall of 3% a day gave 1.13 to 1.16.

Promise: models "learn how much higher or lower each weekday ... is", and "A change that does not recur
belongs to its day" (docs/reference/levels.md). Monday has not differed from the other working days.

--control: the campaigns do not tire.
"""

import numpy as np
import rig

rig.allow_commands(200)
TIRING = 0 if rig.CONTROL else 0.05
SITE = np.random.default_rng(1).normal(0, 0.4, 50)
CAMPAIGN = np.random.default_rng(2).normal(0, 0.1, 100)


def write(name, day, rows):
    rng = np.random.default_rng([day, rows])
    age, site = rng.integers(0, 14, rows), rng.integers(0, 50, rows)
    campaign = 2 * (14 + day - age) + rng.integers(0, 2, rows)
    margins = -2.5 + SITE[site] + CAMPAIGN[campaign] - TIRING * age - 0.15 * (day % 7 >= 5)
    columns = dict(
        click=rig.clicks(rng, margins),
        time=rig.as_times(24 * day + np.sort(rng.uniform(0, 24, rows))),
        site=rig.named("s", site),
        campaign=rig.named("c", campaign),
    )
    rig.write_csv(name, columns)
    return rig.sigmoid(margins).sum()


ratios = {}
for day in range(14):
    write(f"logs/{day}.csv", day, 100_000)
    options = ["--format", "csv", "--label", "click", "--init", "model", "--out", "model"]
    options += ["--accept", "slices:campaign"]  # The gate may object when the first campaigns end.
    rig.must("train", *options, "--data", f"logs/{day}.csv")
    if day >= 7:
        real = write("next.csv", day + 1, 20_000)
        name = "Tue Wed Thu Fri Sat Sun Mon".split()[day - 7]
        ratios[name] = rig.predict("model", "next.csv").sum() / real
rig.conclude(
    max(abs(ratio - 1) for ratio in ratios.values()) > 0.12,
    "in the second week, each night's model predicts the next day's clicks at "
    + ", ".join(f"{name} {ratio:.2f}" for name, ratio in ratios.items()),
)
