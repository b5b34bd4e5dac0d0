#!/usr/bin/python3
"""`deep` predicts a quarter too many clicks after one night whose unclicked rows were sampled.

The night keeps every click and one unclicked row in 30, which has `--weight` 30, as
docs/your-logs.md advises. It has an hour, and eight long-tailed ids. One epoch, default settings,
no fault. `train` exits 0 and publishes. New rows from the same source then score 20 to 30% too
high. `lr` is within 2% on the same files. The final calibration makes most of the error: with
`--level latest`, which leaves it out, the same night is about 7% high.

--control: as many rows, none of them dropped, so that every weight is 1.
"""

import numpy as np
from rig import CONTROL, allow_commands, clicks, end, named, predict, run, said, sigmoid, write_csv

ROWS, NEW_ROWS, KEEP = 200_000, 100_000, 1 if CONTROL else 30
allow_commands(170)
rng, size = np.random.default_rng(2), ROWS + NEW_ROWS


def long_tail(values, power):
    shares = np.cumsum(1 / np.arange(1, values + 1) ** power)
    return np.searchsorted(shares / shares[-1], rng.random(size)).clip(0, values - 1)


# These are the margins of the rows that are kept. Those of all traffic are log(KEEP) lower.
columns = {"hour": rng.integers(0, 24, size)}
margins = np.cos(columns["hour"] / 24 * 2 * np.pi) / 4
for number, values in enumerate([5, 20, 100, 1000] + [10**6] * 8):
    drawn = long_tail(values, 0.9)
    margins += rng.normal(0, 0.3, values)[drawn]
    columns[f"c{number}"] = np.array(named("v", drawn))
margins -= margins.mean()
labels = clicks(rng, margins)
columns |= {"click": labels, "weight": np.where(labels, 1, KEEP)}
write_csv("night.csv", {name: values[:ROWS] for name, values in columns.items()})
write_csv("new.csv", {name: values[ROWS:] for name, values in columns.items()})

options = ["--format", "csv", "--label", "click", "--weight", "weight", "--model", "deep"]
result = run("train", "--data", "night.csv", "--out", "m", *options)
if result.code != 0:
    end(0 if result.code in (2, 3) and not CONTROL else 2, f"exit {result.code}: {said(result)}")
kept = sigmoid(margins[ROWS:])
stands_for = kept + KEEP * (1 - kept)
ratio = (predict("m", "new.csv") * stands_for).sum() / kept.sum()
end(abs(ratio - 1) > 0.08, f"predicted over true clicks on new rows: {ratio:.3f}")
