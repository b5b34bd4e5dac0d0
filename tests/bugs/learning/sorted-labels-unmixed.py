#!/usr/bin/python3
"""Rows sorted by label must train as well as mixed ones: in 66,000 files, and in a 300 MB archive.

--control leaves the rows in their random order.
"""

import gzip
import os

import numpy as np
from rig import CONTROL, clicks, end, log_loss, must, predict, scratch

rng = np.random.default_rng(1)
SITE, AD = rng.normal(0, 0.6, 50), rng.normal(0, 0.6, 200)
HEADER = "click,site,ad,note\n"


def night(rows, note="", sort=False):
    site, ad = rng.integers(0, 50, rows), rng.integers(0, 200, rows)
    margins = -2.5 + SITE[site] + AD[ad]
    labels = clicks(rng, margins)
    order = np.argsort(labels, kind="stable") if sort else np.arange(rows)
    columns = (column[order].tolist() for column in (labels, site, ad))
    lines = [f"{y},s{s},a{a},{note}\n" for y, s, a in zip(*columns, strict=True)]
    return lines, labels, 1 / (1 + np.exp(-margins))


with scratch():
    lines, labels, truth = night(50000)
    with open("test.csv", "w") as file:
        file.writelines([HEADER, *lines])
    os.mkdir("files")
    lines = night(330000, sort=not CONTROL)[0]
    for number in range(66000):
        with open(f"files/{number:05}.csv", "w") as file:
            file.writelines([HEADER, *lines[5 * number : 5 * number + 5]])
    with gzip.open("archive.gz", "wt", compresslevel=1) as file:
        file.writelines([HEADER, *night(330000, "x" * 900, not CONTROL)[0]])
    found = {}
    for data in "files", "archive.gz":
        options = ["--format", "csv", "--label", "click", "--ignore", "note"]
        must("train", *options, "--data", data, "--out", data + ".model")
        chances = predict(data + ".model", "test.csv")
        excess = log_loss(labels, chances) / log_loss(labels, truth) - 1
        found[data] = chances.mean() / truth.mean(), excess
    end(
        int(any(abs(ratio - 1) > 0.04 or excess > 0.01 for ratio, excess in found.values())),
        "; ".join(f"{k}: calibration {r:.3f}, loss {e:+.2%}" for k, (r, e) in found.items()),
    )
