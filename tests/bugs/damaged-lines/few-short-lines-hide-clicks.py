#!/usr/bin/python3
"""In a file of totals whose weights come last, two lines lack a field of words. They hold most clicks, so
the night must be refused. --control spreads those clicks over ten such lines."""

import random

from rig import CONTROL, end, train, write_rows

draw, rows = random.Random(1), []
for _ in range(20000):
    ad = draw.randrange(50)
    click = int(draw.random() < 0.02 + ad / 500)
    rows.append([click, f"ad{ad}", f"site{draw.randrange(9)}", draw.randrange(1, 20)])
lines = 10 if CONTROL else 2
for line in range(lines):
    rows[5000 + 1500 * line] = [1, "ad7", 40000 // lines]
write_rows("log.csv", ["click", "ad", "site", "n"], rows)
options = ["--format", "csv", "--label", "click", "--weight", "n"]
code, _, last = train("--data", "log.csv", *options, "--out", "m")
if code == 0:
    end(1, "published without 40,000 of about 54,000 clicks")
end(0 if code == 2 and "--max-damaged" in last else 2, f"exit {code}: {last}")
