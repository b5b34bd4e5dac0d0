#!/usr/bin/python3
"""`deep` predicts about half of the clicks after a night in which clicks are rare.

Each night has 600,000 rows and about 90 clicks, at a steady rate, and no time of day. Default
settings, no fault. The model is too low on every night, by far more than chance. It is published
with exit 0, or now and then the gate refuses the sound night for `calibration`. With
`--optimizer adam` the same nights average 0.9. Two million rows with 245 clicks were still
21 and 29% low. This is not the known scatter of the last rows' level, which goes both ways.

--control: --optimizer adam.
"""

import json
import subprocess

import numpy as np
from rig import BUILD, CONTROL, clicks, end, give_up, named, predict, run, said, sigmoid, write_csv

ROWS, NEW_ROWS, RATE = 600_000, 20_000, 1.5e-4
size, ratios, raw, codes = ROWS + NEW_ROWS, [], [], []
for seed in range(1, 5):
    rng = np.random.default_rng(seed)
    columns, margins = {}, np.full(size, -9.0)
    for number, values in enumerate([5, 20, 30, 100, 1000, 3000]):
        drawn = (values ** rng.random(size)).astype(int)
        margins += rng.normal(0, 0.33, values)[drawn]
        columns[f"c{number}"] = np.array(named("v", drawn))
    labels = columns["click"] = clicks(rng, margins - np.log(sigmoid(margins).mean() / RATE))
    write_csv("night.csv", {name: values[:ROWS] for name, values in columns.items()})
    labels[ROWS:] = 1  # The calibration on these rows is then their mean prediction.
    write_csv("new.csv", {name: values[ROWS:] for name, values in columns.items()})
    options = ["--format", "csv", "--label", "click", "--model", "deep"]
    options += ["--optimizer", "adam"] * CONTROL
    for out, level in (f"m{seed}", []), (f"latest{seed}", ["--level", "latest"]):
        result = run("train", "--data", "night.csv", "--out", out, *options, *level)
        if result.code not in (0, 3):
            give_up(f"exit {result.code}: {said(result)}")
        codes.append(result.code)
        ratios.append(predict(f"{out}/versions/1.json", "new.csv").mean() / labels[:ROWS].mean())
    # A job's final calibration would hide what training has left. This replay has none.
    words = [f"{BUILD}/tests/reference/replay", "--data=night.csv", "--eval=new.csv", *options[:6]]
    replayed = subprocess.check_output(
        [*words, "--latest-level=1", "--workers=2", *["--adam"] * CONTROL]
    )
    raw.append(json.loads(replayed)["eval"]["calibration"] / labels[:ROWS].mean())
default, latest = np.round(ratios[::2], 3), np.round(ratios[1::2], 3)
end(
    np.mean(raw) < 0.75 or min(default.mean(), latest.mean()) < 0.93,
    f"predicted over true clicks on four nights: {default}; latest {latest}; uncalibrated {np.round(raw, 3)}; exits {codes}",
)
