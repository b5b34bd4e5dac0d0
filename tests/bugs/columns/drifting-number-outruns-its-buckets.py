#!/usr/bin/python3
"""A number that drifts with the season leaves the first night's buckets, and then teaches nothing.

The temperature, in Fahrenheit, falls from 80 to 44 over 19 nights, and varies by 5 degrees between
rows. A degree adds 0.08 to the log odds throughout. --control keeps it at 44.
"""

import datetime

import numpy as np
from rig import CONTROL, allow_commands, clicks, end, must, named, predict, scratch, write_csv

allow_commands(170)

rng = np.random.default_rng(1)
SITE = rng.normal(0, 0.5, 50)
ROWS = 10000


def effect(model):
    """Of 16 degrees, around the last nights' mean."""
    chances = predict(model, "two.csv")
    return float(np.diff(np.log(chances / (1 - chances)))[0])


with scratch():
    write_csv("two.csv", dict(site=["s1", "s1"], temperature=[36.5, 52.5]))
    train = ["train", "--format", "csv", "--label", "click"]
    for night in range(24):
        path = f"logs/{datetime.date(2026, 10, 5) + datetime.timedelta(night)}.csv"
        site, warmer = rng.integers(0, 50, ROWS), rng.normal(0, 5, ROWS)
        usual = 44 if CONTROL else max(80 - 2 * night, 44)
        labels = clicks(rng, -1.5 + SITE[site] + 0.08 * warmer)
        write_csv(
            path, dict(click=labels, site=named("s", site), temperature=(usual + warmer).round(1))
        )
        must(*train, "--init", "m", "--out", "m", "--data", path)
    must(*train, "--out", "new", "--data", path)
    old, new = effect("m"), effect("new")
    if new < 0.6:
        end(2, f"could not judge: a new model learnt only {new:.2f}")
    end(
        1 if old < new / 2 else 0,
        f"16 degrees add {old:.2f} to the log odds after 24 nights that all exited 0, and {new:.2f} in a model of the last night alone. The truth is 1.28",
    )
