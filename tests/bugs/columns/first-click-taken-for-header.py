#!/usr/bin/python3
"""Under --columns, a file without a header begins with the row `click,mobile,u0`. If no other click is among its
first 20 lines, that row is taken for a header: it is not trained, and `predict` gives one score too few.

--control: the first row is a view."""

import random

from rig import CONTROL, end, run, train, write_rows

random.seed(1)
rows = [
    [
        "click" if row > 20 and random.random() < 0.03 else "view",
        random.choice(["mobile", "desktop"]),
        f"u{random.randrange(3000)}",
    ]
    for row in range(5000)
]
rows[0] = ["view" if CONTROL else "click", "mobile", "u0"]
write_rows("log.csv", None, rows)
options = "--format csv --label click --positive click --columns click,mobile,user".split()
code, report, message = train("--data", "log.csv", *options, "--out", "model")
if code != 0:
    end(1 if code == 2 else 2, message)
scores = len(run("predict", "model", "--data", "log.csv").stdout.split())
trained = report["rows_trained"]
end(0 if trained == scores == 5000 else 1, f"5000 rows: {trained} trained, {scores} scores")
