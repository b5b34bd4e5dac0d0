#!/usr/bin/python3
"""A job with an unusual mix of sites moves the level of `deep` on other weekdays, for all sites.

Some sites do better at weekends and others worse. No chance ever changes. After 18 nights, five of the
former have half of Friday's traffic. Or Friday is usual, and a small file of theirs is trained after it.
Saturday must still score within 10% of its true clicks. After the busy Friday it varies by 2% from series
to series, so that case takes the median of three.

Kind: wrong answer
--control: all files have the usual mix.
"""

import shutil
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import rig

rig.allow_commands(170)
MONDAY = np.datetime64("2026-09-07T00:00:00")
SITE, AT_WEEKENDS = np.random.default_rng(1).normal(0, 0.5, (2, 50))
AT_WEEKENDS -= np.log(np.exp(SITE + AT_WEEKENDS).sum() / np.exp(SITE).sum())
TRAIN = ["train", "--model", "deep", "--format", "csv", "--label", "click"]


def log(name, day, rows=20000, sites=range(50)):
    rng = np.random.default_rng([day, rows])
    seconds, site = np.sort(rng.integers(0, 86400, rows)), rng.choice(sites, rows)
    margins = -2 + SITE[site] + AT_WEEKENDS[site] * (day % 7 >= 5)
    times = (MONDAY + day * 86400 + seconds).astype(str)
    rig.write_csv(name, dict(click=rig.clicks(rng, margins), time=times, site=rig.named("s", site)))
    return rig.sigmoid(margins)


FIVE = list(AT_WEEKENDS.argsort()[-5:])
for day in range(18):
    log(f"{day}.csv", day)
log("usual.csv", 18)
log("busy.csv", 18, sites=range(50) if rig.CONTROL else [*range(50), *FIVE * 8])
log("late.csv", 18, 400, range(50) if rig.CONTROL else FIVE)
truth = log("saturday.csv", 19).sum()


def train(model, data, *more):
    rig.must(*TRAIN, "--init", model, "--out", model, "--data", f"{data}.csv", *more)


def saturday_after(parent, data, *more):
    model = f"{parent}-{data}"
    shutil.copytree(parent, model, symlinks=True)
    train(model, data, *more)
    return round(float(rig.predict(model, "saturday.csv").sum() / truth), 2)


def series(model):
    for day in range(18):
        train(model, day, "--accept", "slices,no-signal")
    return (
        saturday_after(model, "usual"),
        saturday_after(model, "busy"),
        saturday_after(f"{model}-usual", "late", "--accept", "volume"),
    )


with ThreadPoolExecutor(3) as pool:
    usual, busy, late = zip(*pool.map(series, "abc"), strict=True)
rig.end(
    max(abs(ratio - 1) for ratio in (*usual, np.median(busy), *late)) > 0.1,
    f"predicted over true clicks on Saturday: {usual} after a usual Friday, {busy} after a busy one, "
    f"and {late} after a late file",
)
