#!/usr/bin/python3
"""One heavy clicked row made a series lose its levels of hours and weekends.

Two weeks have 210,000 rows of weight 1, but one click on the first Wednesday weighs 1,500, as an
inverse propensity may. Then come four days in which every row weighs 1.

Kind: wrong answer
--control gives that row the weight 1.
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


for job, days in enumerate([range(14), range(14, 18)]):
    log = joined([day(number, 15000) for number in days])
    log["w"] = np.ones(len(log["ts"]))
    if job == 0 and not rig.CONTROL:
        log["w"][30000 + np.flatnonzero(log["click"][30000:])[0]] = 1500
    train(f"{job}.csv", log, "--weight", "w", "--accept", "volume")
found = [calibration(d, hours=h) for d in (19, 21) for h in (slice(300, 900), slice(1500, 2100))]
rig.conclude(
    max(abs(ratio - 1) for ratio in found) > 0.15,
    f"predicted over true clicks: Saturday {found[0]:.2f} at 03-09 and {found[1]:.2f} at 15-21, "
    f"Monday {found[2]:.2f} and {found[3]:.2f}",
)
