#!/usr/bin/python3
"""A sound row whose flags are spelt like their columns is no header."""

import random

from rig.jobs import CONTROL, enter_folder, finish, train, write_csv

enter_folder()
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
write_csv("log.csv", ["click", "mobile", "wifi", "ad"], rows)
options = ["--format", "csv", "--label", "click", "--positive", "click"]
code, report, message = train("--data", "log.csv", *options, "--out", "model")
if code == 0 and report["rows_trained"] == 5000:
    finish(0, "all rows were trained")
finish(1 if "header" in message else 2, message)
