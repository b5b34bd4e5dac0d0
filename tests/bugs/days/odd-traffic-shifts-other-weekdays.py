#!/usr/bin/python3
"""A job with an unusual mix of sites moves the level of `deep` on other weekdays, for all sites.

Some sites do better at weekends and others worse. No chance ever changes. After 18 nights, five of the
former have half of Friday's traffic. Or Friday is usual, and a small file of theirs is trained after it.
Saturday must still score within 10% of its true clicks.

Kind: wrong answer
--control: all files have the usual mix.
"""

import shutil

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


for day in range(18):
    log(f"{day}.csv", day)
    rig.must(
        *TRAIN, "--init", "m", "--out", "m", "--accept", "slices,no-signal", "--data", f"{day}.csv"
    )
truth = {"friday.csv": log("friday.csv", 25), "saturday.csv": log("saturday.csv", 19)}


def ratios(model):
    return [
        round(float(rig.predict(model, name).sum() / own.sum()), 2) for name, own in truth.items()
    ]


def after(parent, model, rows, sites, *more):
    log(f"{model}.csv", 18, rows, range(50) if rig.CONTROL else sites)
    shutil.copytree(parent, model, symlinks=True)
    rig.must(*TRAIN, "--init", model, "--out", model, "--data", f"{model}.csv", *more)
    return ratios(model)


FIVE = list(AT_WEEKENDS.argsort()[-5:])
found = {
    "a usual Friday": after("m", "usual", 20000, range(50)),
    "a busy one": after("m", "busy", 20000, [*range(50), *FIVE * 8]),
    "a late file": after("usual", "late", 400, FIVE, "--accept", "volume"),
}
rig.end(
    max(abs(saturday - 1) for _, saturday in found.values()) > 0.1,
    f"predicted over true clicks on [Friday, Saturday] after {found}",
)
