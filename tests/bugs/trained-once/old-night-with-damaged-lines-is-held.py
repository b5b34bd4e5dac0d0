#!/usr/bin/python3
"""An old night is fetched again, and its file has grown by three times as many lines, which have one more field.

The model holds a quarter of it. The command must exit 2, as it does for the latest night, but says that the model
already holds the files. --control does the same to the latest night.
"""

import numpy as np
from rig import CONTROL, clicks, end, must, named, run, said, scratch, write_csv

rng = np.random.default_rng(1)
SITE, CAMPAIGN = rng.normal(0, 0.5, 50), rng.normal(0, 0.5, 200)


def columns(day, rows):
    site, campaign = rng.integers(0, 50, rows), 10 * day + rng.integers(0, 40, rows)
    labels = clicks(rng, -1.5 + SITE[site] + CAMPAIGN[campaign])
    return dict(click=labels, site=named("s", site), campaign=named("c", campaign))


with scratch():
    train = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    for day in range(8):
        write_csv(f"logs/{day}.csv", columns(day, 10000))
        must(*train, "--data", f"logs/{day}.csv")
    day = 7 if CONTROL else 0
    write_csv("late.csv", columns(day, 30000) | dict(source=["late"] * 30000), header=False)
    with open("late.csv") as late, open(f"logs/{day}.csv", "a") as log:
        log.write(late.read())
    result = run(*train, "--data", f"logs/{day}.csv")
    end(
        int(result.returncode != 2),
        f"with 30000 of 40000 lines new, train exited {result.returncode}: {said(result)[-200:]}",
    )
