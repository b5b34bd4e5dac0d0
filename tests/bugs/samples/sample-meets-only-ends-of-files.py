#!/usr/bin/python3
"""A number is not learnt if a night comes as 32 like files that are each sorted by it. With 31 or 33 it is.

The files are plain CSV. Each has a random share of the rows, sorted by `latitude`, as the buckets of a
table that is CLUSTERED BY an id and SORTED BY a column are. Default settings, no fault, exit 0. Every place
of the sample falls at a file's start or end, so it holds only the smallest and the largest values. The
buckets are cut from those, and most rows land in one. The held-out loss is 3.6% higher.

Kind: wrong answer.
--control: 33 files.
"""

import numpy as np
from rig import CONTROL, clicks, end, must, named, report, write_csv

ROWS, NEW_ROWS = 1_600_000, 100_000
rng = np.random.default_rng(1)
north = rng.normal(size=ROWS + NEW_ROWS)
columns, margins = {"latitude": np.round(48 + north, 4)}, -3 - 0.6 * north
for number, values in enumerate([5, 20, 30, 100, 1000]):
    drawn = (values ** rng.random(len(north))).astype(int)
    margins += rng.normal(0, 0.4, values)[drawn]
    columns[f"c{number}"] = np.array(named("a-category-", range(values)), object)[drawn]
columns["click"] = clicks(rng, margins)
write_csv("new.csv", {name: values[ROWS:] for name, values in columns.items()})


def loss_with(files):
    parts = rng.integers(0, files, ROWS)
    for part in range(files):
        rows = np.flatnonzero(parts == part)
        rows = rows[np.argsort(north[rows])]
        write_csv(
            f"{files}/part-{part}.csv", {name: values[rows] for name, values in columns.items()}
        )
    options = ["--format", "csv", "--label", "click", "--out", f"model{files}"]
    must("train", "--data", files, "--eval", "new.csv", *options)
    return report(f"model{files}")["eval"]["logloss"]


files = 33 if CONTROL else 32
usual, loss = loss_with(31), loss_with(files)
end(
    loss > 1.015 * usual,
    f"held-out loss {loss:.4f} from {files} files, and {usual:.4f} from 31 ({loss / usual - 1:+.1%})",
)
