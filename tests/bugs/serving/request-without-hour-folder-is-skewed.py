#!/usr/bin/python3
"""Logs in date=/hour= folders have a timestamp. A request has that timestamp but no `hour`, which is
no column of any file. It is answered without a word, with only a part of the daily cycle.

Kind: wrong answer. `eval` and the gate read the folder, so they report a calibrated model.
Cause: `hour` and the hour of `ts` share the effect, and an absent time folder scores as empty.
--control: trains with --ignore hour.
"""

import os
import sys

import numpy as np
import rig

rig.begin(150)
sys.path.insert(0, f"{rig.BUILD}/python")
import nightjar  # noqa: E402

rng = np.random.default_rng(0)
N = 12_000
for day in 4, 5, 6:
    for hour in range(24):
        site = rng.integers(0, 30, N)
        chance = 1 / (1 + np.exp(3 - (site - 15) / 20 - 0.6 * np.cos(hour / 24 * 6.283)))
        seconds = np.sort(rng.integers(0, 3600, N))
        ts = [f"2027-01-{day:02d} {hour:02d}:{s // 60:02d}:{s % 60:02d}" for s in seconds]
        folder = f"logs/date=2027-01-{day:02d}/hour={hour:02d}"
        os.makedirs(folder)
        rows = zip(ts, rig.named("s", site), (rng.random(N) < chance) * 1, strict=True)
        rig.write_rows(f"{folder}/p.csv", ["ts", "site", "click"], rows)
options = "--format csv --label click --init m --out m" + " --ignore hour" * rig.CONTROL
for day in 4, 5:
    rig.must("train", "--model=deep", *options.split(), f"--data=logs/date=2027-01-{day:02d}")
model, ratios = nightjar.load("m"), []
for hour in 0, 12:
    path = f"logs/date=2027-01-06/hour={hour:02d}/p.csv"
    with open(path) as file:
        ts, site, _ = zip(*(line.split(",") for line in file.read().splitlines()[1:]), strict=True)
    request = {"ts": list(ts), "site": list(site)}
    ratios.append(model.predict(request).mean() / model.predict(path).mean())
rig.end(
    max(abs(ratio - 1) for ratio in ratios) > 0.05,
    f"requests score {ratios[0]:.2f} times the same rows as files at 00h, and {ratios[1]:.2f} at 12h",
)
