#!/usr/bin/python3
"""After a history that was sampled and weighted, whole nights did not move the level.

A series begins with two weeks of sampled rows that weigh 100 each. Then come nights of 30,000 rows
that weigh 1. From the second of those on, clicks are 0.25 higher in log odds, which is about 13
deviations in each night. The level must follow.

Kind: wrong answer
--control gives the history the weight 1.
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


for job, days in enumerate([range(14), [14], [15], [16], [17]]):
    log = joined([day(d, 30000 if job else 10000, 0.25 * (d >= 15)) for d in days])
    log["w"] = np.full(len(log["ts"]), 1 if job or rig.CONTROL else 100)
    train(f"{job}.csv", log, "--weight", "w", "--accept", "volume")
ratio = calibration(18, 0.25)
rig.conclude(
    abs(ratio - 1) > 0.12, f"three nights after the rise it predicts {ratio:.2f} of the clicks"
)
