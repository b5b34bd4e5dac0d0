#!/usr/bin/python3
"""Under --columns, a file without a header begins with the row `click,mobile,u0`. No other click is among its first 20 lines.
Under `--header no` that row must be trained and scored.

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
options = "--format csv --label click --positive click --out model".split()
reading = "--data log.csv --columns click,mobile,user --header no".split()
code, report, message = train(*reading, *options)
if code != 0:
    end(1 if code == 2 else 2, message)
scores = len(run("predict", "model", *reading).stdout.split())
trained = report["rows_trained"]
end(0 if trained == scores == 5000 else 1, f"5000 rows: {trained} trained, {scores} scores")
