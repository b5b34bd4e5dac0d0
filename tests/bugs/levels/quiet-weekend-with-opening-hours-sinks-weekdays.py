#!/usr/bin/python3
"""WRONG ANSWER. Weekdays are scored at the weekend's level, if a quiet weekend ends each job and the
log has rows in under 20 hours of a day.

A service is open from 07:00 to 21:00. A day of its weekend has 7.5% of a weekday's rows, and
clicks 0.5 lower in log odds. Each job trains Monday to Sunday, and exits 0. After every job, the
next Monday gets a half to three quarters of its clicks.

It breaks L11, that the weekend is learnt from its first time, and L10.

--control keeps the service open all day.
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


found = []
for week in range(3):
    log = joined([day(d, 3000 if d % 7 > 4 else 40000) for d in range(7 * week, 7 * week + 7)])
    is_open = np.array([rig.CONTROL or "07" <= time[11:13] < "21" for time in log["ts"]])
    train(f"{week}.csv", {name: values[is_open] for name, values in log.items()})
    found.append(round(float(calibration(7 * week + 7, hours=slice(750, 2050))), 2))
rig.conclude(
    max(abs(ratio - 1) for ratio in found) > 0.2,
    f"after each week it predicts {found} times the clicks of Monday's opening hours",
)
