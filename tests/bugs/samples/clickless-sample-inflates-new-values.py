#!/usr/bin/python3
"""If `train`'s small sample happens to hold no click, `deep` scores unseen values many times too high.

The night has 500,000 rows of 500 bytes, and a steady 0.1% of clicks. The sample is 1 MiB, or 2,100
rows, so one such night in eight has no click in it. The script gets one by moving the two or three
earliest clicks further back. Default settings, no fault, exit 0, and the known values are calibrated.
But a row with one new value, such as a new device, scores 2.5 to 5 times the night's click rate. With
three new values it scores about 80 times. The same rows in their first order give under 1.3 times.
Warm starts keep the mistake, since only a series' first night sets the bias.

Kind: wrong answer.
--control: as many clicks are moved, but not the earliest.
"""

import numpy as np
from rig import CONTROL, clicks, end, must, named, predict, sigmoid, write_csv

ROWS, NEW_ROWS, RATE, FIRST_ROWS = 500_000, 20_000, 1e-3, 2500
rng = np.random.default_rng(1)
columns, margins = {}, np.full(ROWS + NEW_ROWS, -7.0)
sizes = dict(device=5, slot=20, country=30, site=100, campaign=1000, ad=3000, user=100_000)
for name, values in sizes.items():
    drawn = (values ** rng.random(len(margins))).astype(int)
    margins += rng.normal(0, 0.4, values)[drawn]
    columns[name] = np.array(named("v", drawn), object)
labels = columns["click"] = clicks(rng, margins - np.log(sigmoid(margins).mean() / RATE))
columns["request"] = np.full(len(margins), "x" * 470, object)

clicked, others = np.flatnonzero(labels[:ROWS]), np.flatnonzero(1 - labels[:ROWS])
moved = clicked[100 * CONTROL :][: labels[:FIRST_ROWS].sum()]
later = rng.choice(others[FIRST_ROWS:], len(moved), replace=False)
order = np.arange(ROWS)
order[moved], order[later] = later, moved
write_csv("night.csv.gz", {name: values[order] for name, values in columns.items()})
options = ["--format", "csv", "--label", "click", "--ignore", "request", "--model", "deep"]
must("train", "--data", "night.csv.gz", "--out", "model", *options)


def times_the_rate(*unseen):
    rows = {name: values[ROWS:] for name, values in columns.items()}
    write_csv("new.csv", rows | {name: ["v9999"] * NEW_ROWS for name in unseen})
    return predict("model", "new.csv").mean() / labels[:ROWS].mean()


none, one, three = (times_the_rate(*list(sizes)[:count]) for count in (0, 1, 3))
end(
    one > 2.5 or three > 5,
    f"{len(moved)} of {len(clicked)} clicks were moved; rows with no, one and three unseen values "
    f"score {none:.2f}, {one:.2f} and {three:.2f} times the night's click rate",
)
