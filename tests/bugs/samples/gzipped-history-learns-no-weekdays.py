#!/usr/bin/python3
"""Three weeks of logs in one .csv.gz teach no weekdays, under `deep` and under `lr`.

The rows are in order and have a timestamp. Weekends click half as much again. Default settings,
no fault, exit 0. Both models then score Monday to Friday 16% too high, and weekends 26% too low,
on the very rows that they were trained on. Without gzip each day is within 7%. Release 0.3.0's
`lr` does the same.

Kind: wrong answer.
--control: the same rows, not compressed.
"""

import numpy as np
from rig import CONTROL, clicks, end, must, named, predict, sigmoid, write_csv

ROWS = 700_000
rng = np.random.default_rng(1)
seconds, site = np.sort(rng.integers(0, 21 * 86400, ROWS)), rng.integers(0, 20, ROWS)
weekend = (seconds // 86400 % 7 >= 5).astype(int)
margins = site / 20 - 3 + weekend / 2
times = (np.datetime64("2024-06-03T00:00:00") + seconds).astype(str)
data = "history.csv" if CONTROL else "history.csv.gz"
write_csv(data, dict(click=clicks(rng, margins), time=times, site=named("s", site)))
ratios = {}
for model in ("deep", "lr"):
    must(
        "train",
        "--data",
        data,
        "--out",
        model,
        "--format",
        "csv",
        "--label",
        "click",
        "--model",
        model,
    )
    ratios[model] = np.bincount(weekend, predict(model, data)) / np.bincount(
        weekend, sigmoid(margins)
    )
saw = "; ".join(f"{model} {pair.round(2)}" for model, pair in ratios.items())
end(
    any(np.abs(pair - 1).max() > 0.12 for pair in ratios.values()),
    f"predicted over true clicks, on working days and at weekends: {saw}",
)
