#!/usr/bin/python3
"""In a file of totals whose weights come last, 40 lines lack a field of words. They hold most clicks, so the night must
be refused. One of the nine sites is 9gag.com. --control calls it gag.com."""

import random

from rig import CONTROL, end, train, write_rows

draw, rows = random.Random(1), []
sites = [f"site{site}.com" for site in range(8)] + ["gag.com" if CONTROL else "9gag.com"]
for _ in range(20000):
    ad = draw.randrange(50)
    click = int(draw.random() < 0.02 + ad / 500)
    rows.append([click, f"ad{ad}", draw.choice(sites), draw.randrange(1, 20)])
for line in range(40):
    rows[2000 + 400 * line] = [1, "ad7", 1000]
write_rows("log.csv", ["click", "ad", "site", "n"], rows)
options = ["--format", "csv", "--label", "click", "--weight", "n"]
code, _, last = train("--data", "log.csv", *options, "--out", "m")
if code == 0:
    end(1, "published without 40,000 of about 54,000 clicks")
end(0 if code == 2 and "--max-damaged" in last else 2, f"exit {code}: {last}")
