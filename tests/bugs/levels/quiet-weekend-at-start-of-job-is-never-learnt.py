#!/usr/bin/python3
"""Quiet days at the start of a job were taken for late rows, and never got their level.

A site for offices has 20,000 rows on a weekday and 1,500 on a day of the weekend, which clicks
less. Each job trains one week, from Saturday to Friday. Saturday must get its level.

Kind: wrong answer
--control packs such days into jobs from Thursday to Wednesday.
"""

import os

import numpy as np
import rig

rig.begin(115)
os.chdir("/dev/shm")  # The runner gives each script its own.
SITE = np.random.default_rng(0).normal(0, 0.5, 30)


def day(number, rows, shift=0.0, seed=0):
    """Day 0 is a Monday. Weekends click less, and hours have a cycle. Returns the true chances too."""
    rng = np.random.default_rng([number, seed])
    site, second = rng.integers(30, size=rows), np.sort(rng.integers(86400, size=rows))
    cycle = 0.4 * np.sin(second / 86400 * 2 * np.pi)
    chance = rig.sigmoid(-2.2 + shift - 0.5 * (number % 7 > 4) + SITE[site] + cycle)
    times = np.datetime64("2024-03-04T00:00:00") + number * 86400 + second
    clicks = (rng.random(rows) < chance).astype(int)
    return {
        "click": clicks,
        "ts": times.astype(str),
        "site": np.array(rig.named("s", site)),
    }, chance


def joined(days):
    return {name: np.concatenate([log[name] for log, _ in days]) for name in days[0][0]}


def train(name, log, *options):
    rig.write_csv(name, log)
    words = ["--format", "csv", "--label", "click", "--init", "m", "--out", "m", *options]
    rig.must("train", "--data", name, *words)


def calibration(number, shift=0.0, hours=slice(None)):
    log, chance = day(number, 2400, shift, seed=5)
    rig.write_csv("asked.csv", log)
    return rig.predict("m", "asked.csv")[hours].sum() / chance[hours].sum()


first = 3 if rig.CONTROL else 5
for week in range(3):
    days = range(first + 7 * week, first + 7 * week + 7)
    train(f"{week}.csv", joined([day(d, 1500 if d % 7 > 4 else 20000) for d in days]))
saturday, monday = calibration(26), calibration(28)
rig.conclude(
    abs(saturday - 1) > 0.2,
    f"after three weekends it predicts {saturday:.2f} times Saturday's clicks, {monday:.2f} Monday's",
)
