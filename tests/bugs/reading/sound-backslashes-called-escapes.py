#!/usr/bin/python3
"""A file whose lines are all sound rows is read, though some values end in a backslash."""

import random

from rig import CONTROL, end, train, write_rows

random.seed(1)
folders = ["C:\\Users", "C:\\Temp", "D:\\Data", "D:" if CONTROL else "D:\\"]
rows = [[random.randrange(2), random.choice(folders), random.choice(folders)] for _ in range(5000)]
write_rows("log.csv", ["click", "source", "target"], rows)
options = ["--format", "csv", "--label", "click", "--model", "count"]
code, report, message = train("--data", "log.csv", *options, "--out", "model")
if code == 0 and report["rows_trained"] == 5000:
    end(0, "all rows were trained")
end(1 if "--quote" in message else 2, message)
