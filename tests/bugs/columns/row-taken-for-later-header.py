#!/usr/bin/python3
"""A sound row whose flags are spelt like their columns is no header."""

import random

from rig import CONTROL, end, train, write_rows

random.seed(1)
mobile = "m" if CONTROL else "mobile"
rows = [
    [
        random.choice(["click", "view"]),
        random.choice([mobile, "desktop"]),
        random.choice(["wifi", "cell"]),
        f"a{random.randrange(50)}",
    ]
    for _ in range(5000)
]
write_rows("log.csv", ["click", "mobile", "wifi", "ad"], rows)
options = ["--format", "csv", "--label", "click", "--positive", "click"]
code, report, message = train("--data", "log.csv", *options, "--out", "model")
if code == 0 and report["rows_trained"] == 5000:
    end(0, "all rows were trained")
end(1 if "header" in message else 2, message)
