#!/usr/bin/python3
"""Twenty late rows of yesterday make `deep` miscalibrated on all of tomorrow's rows.

The night has hours, and three columns that name the night, such as an export's id. Its first 20
rows of 180,000 still have yesterday's values there. Default settings, no fault, exit 0. Tomorrow's
rows have new values in those columns, and are otherwise like tonight's. They score up to 14% off.
Without the 20 rows they are within 1%.

Kind: wrong answer.
--control: those 20 rows have tonight's values.
"""

import numpy as np
from rig import CONTROL, clicks, end, must, named, predict, write_csv

ROWS, NEW_ROWS = 180_000, 30_000
size, ratios = ROWS + NEW_ROWS, []
for seed in range(1, 6):
    rng = np.random.default_rng(seed)
    columns = {"hour": rng.integers(0, 24, size)}
    margins = np.cos(columns["hour"] / 24 * 2 * np.pi) / 4
    for number, values in enumerate([5, 20, 30, 100, 1000]):
        drawn = (values ** rng.random(size)).astype(int)
        margins += rng.normal(0, 0.35, values)[drawn]
        columns[f"c{number}"] = np.array(named("v", drawn))
    margins -= margins.mean() + 3.5
    columns["click"] = clicks(rng, margins)
    night = np.repeat([1 if CONTROL else 0, 1, 2], [20, ROWS - 20, NEW_ROWS])
    columns |= {name: np.array(named(name, night)) for name in ("export", "ranker", "config")}
    write_csv("night.csv", {name: values[:ROWS] for name, values in columns.items()})
    write_csv("tomorrow.csv", {name: values[ROWS:] for name, values in columns.items()})
    options = ["--format", "csv", "--label", "click", "--model", "deep"]
    must("train", "--data", "night.csv", "--out", f"m{seed}", *options)
    ratios.append(predict(f"m{seed}", "tomorrow.csv").mean() / columns["click"][:ROWS].mean())
end(
    np.abs(np.array(ratios) - 1).max() > 0.06,
    f"tomorrow's mean score over the night's click rate, at five sites: {np.round(ratios, 3)}",
)
