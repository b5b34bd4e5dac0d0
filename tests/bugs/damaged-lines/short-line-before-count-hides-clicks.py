#!/usr/bin/python3
"""Rows are site,ad,n,click,sales. The few with most of the night's clicks lack their ad, and the label is not last.
The night must not be published. --control has those lines hold a field too many."""

import random

from rig import CONTROL, end, train, write_rows

draw, rows = random.Random(1), []
for row in range(100000):
    site = draw.randrange(20)
    clicks = sum(draw.random() < 0.01 + site / 400 for _ in range(5))
    rows.append((f"s{site}", f"ad{draw.randrange(10)}", 5, clicks, draw.randrange(2)))
    if row % 5000 == 4000:
        rows.append(("s1", *["ad", "1"] * CONTROL, 90000, 4000, 0))
write_rows("rows.csv", ["site", "ad", "n", "click", "sales"], rows)
options = ["--format", "csv", "--label", "click", "--trials", "n", "--ignore", "sales"]
code, _, last = train("--data", "rows.csv", *options, "--out", "m")
if code == 0:
    end(1, "published without 80,000 of its 97,000 clicks")
end(0 if code == 2 and "--max-damaged" in last else 2, f"exit {code}: {last}")
