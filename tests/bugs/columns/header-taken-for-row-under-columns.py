#!/usr/bin/python3
"""Under --columns, a header stays a header when its label's name is also a label."""

import random

from rig import CONTROL, end, run, train, write_rows

random.seed(1)
rows = [
    [random.choice(["click", "view", "view"]), f"ad{random.randrange(50)}", random.randrange(4)]
    for _ in range(5000)
]
write_rows("log.csv", ["click", "ad", "position" if CONTROL else "pos"], rows)
options = [
    "--format",
    "csv",
    "--label",
    "click",
    "--positive",
    "click",
    "--columns",
    "click,ad,position",
]
code, report, message = train("--data", "log.csv", *options, "--out", "model")
if code != 0:
    end(0 if code == 2 else 2, message)
scores = len(run("predict", "model", "--data", "log.csv").stdout.split())
trained = report["rows_trained"]
end(0 if trained == scores == 5000 else 1, f"5000 rows: {trained} trained, {scores} scores")
