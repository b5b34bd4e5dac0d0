#!/usr/bin/python3
"""A file of totals has its clicked rows first. 40 lines lack a field of words and hold half of all clicks, so
the night must be refused. --control does not sort the file."""

import random

from rig import CONTROL, end, train, write_rows

draw, rows = random.Random(1), []
for _ in range(1000000):
    ad = draw.randrange(50)
    click = int(draw.random() < 0.02 + ad / 500)
    rows.append([click, f"ad{ad}", f"site{draw.randrange(9)}", draw.randrange(1, 20)])
if not CONTROL:
    rows.sort(key=lambda row: -row[0])
for line in range(40):
    rows[2011 + 1500 * line] = [1, "ad7", 17000]
write_rows("log.csv", ["click", "ad", "site", "n"], rows)
options = ["--format", "csv", "--label", "click", "--weight", "n"]
code, _, last = train("--data", "log.csv", *options, "--out", "m")
if code == 0:
    end(1, "published without 680,000 of about 1,370,000 clicks")
end(0 if code == 2 and "--max-damaged" in last else 2, f"exit {code}: {last}")
