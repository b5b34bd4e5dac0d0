#!/usr/bin/python3
"""`lr` trains a whole day in order of time, and goes on with four jobs a day. The fifth of those wipes
the hours' counted levels. After every job, each three hours must score within 17% of their true clicks.

Kind: wrong answer
--control: the first day's rows are shuffled.
"""

import numpy as np
import rig

SITE = np.random.default_rng(1).normal(0, 0.5, 50)


def log(name, rows, first, hours):
    rng = np.random.default_rng([first, rows])
    seconds, site = (
        rng.integers(first * 3600, (first + hours) * 3600, rows),
        rng.integers(0, 50, rows),
    )
    if first or not rig.CONTROL:
        seconds.sort()
    margins = -2 + SITE[site] + 0.4 * np.sin(seconds // 3600 * np.pi / 12)
    times = (np.datetime64("2026-09-07T00:00:00") + seconds).astype(str)
    rig.write_csv(name, dict(click=rig.clicks(rng, margins), time=times, site=rig.named("s", site)))
    return seconds // 10800 % 8, rig.sigmoid(margins)


part, truth = log("test.csv", 20_000, 96, 24)
errors = []
for first, hours, rows in [(0, 24, 400_000), *((hour, 6, 100_000) for hour in range(24, 72, 6))]:
    log(f"{first}.csv", rows, first, hours)
    words = ["--data", f"{first}.csv", "--format", "csv", "--label", "click"]
    rig.must("train", *words, "--init", "m", "--out", "m", "--accept", "volume,click-rate,hours")
    ratios = np.bincount(part, rig.predict("m", "test.csv")) / np.bincount(part, truth)
    errors.append(abs(ratios - 1).max())
rig.end(
    max(errors) > 0.17, "the worst three hours, by job: " + " ".join(f"{e:.0%}" for e in errors)
)
