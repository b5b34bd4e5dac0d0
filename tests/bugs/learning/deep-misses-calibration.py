#!/usr/bin/python3
"""`deep` keeps the chance of its last rows' clicks, if the rows have no time of day.

The click rate is steady. A night has 300,000 rows and about 150 clicks, and three of 3,000 rows
follow. Each model must score new rows within 3% of the rate that the series has counted.

--control gives --level night.
"""

import numpy as np
from rig import CONTROL, allow_commands, clicks, end, must, named, predict, write_csv

allow_commands(170)
rng = np.random.default_rng(1)
EFFECTS = [rng.normal(0, 0.3, values) for values in (5, 30, 1000)]
TRAIN = ["train", "--format", "csv", "--label", "click", "--model", "deep", "--init", "m"]
TRAIN += ["--out", "m", "--accept", "volume,one-class", *["--level", "night"] * CONTROL]


def write(name, rows):
    drawn = [(len(effects) ** rng.random(rows)).astype(int) for effects in EFFECTS]
    labels = clicks(rng, sum(map(np.take, EFFECTS, drawn)) - 7.8)
    write_csv(name, {"click": labels} | {f"c{n}": named("v", ids) for n, ids in enumerate(drawn)})
    return labels


write("new.csv", 20_000)
labels, ratios = [], []
for night, rows in enumerate([300_000, 3000, 3000, 3000]):
    labels.extend(write(f"{night}.csv", rows))
    must(*TRAIN, "--data", f"{night}.csv")
    ratios.append(predict("m", "new.csv").mean() / np.mean(labels))
end(np.abs(np.array(ratios) - 1).max() > 0.03, f"predicted over counted: {np.round(ratios, 3)}")
