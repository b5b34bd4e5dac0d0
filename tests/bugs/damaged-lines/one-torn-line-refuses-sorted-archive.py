#!/usr/bin/python3
"""A gzip file of totals is sorted by its weights, largest first. One line of millions, whose site is a number, is torn
off before its weight. Where --max-damaged allows it, that must not refuse the night.
--control does not sort the file."""

import gzip
import random

from rig import CONTROL, allow_commands, end, train

allow_commands(150)

draw, rows = random.Random(1), []
for _ in range(3000000):
    ad = draw.randrange(50)
    click = int(draw.random() < 0.02 + ad / 500)
    weight = min(int(draw.paretovariate(1)), 5000)
    rows.append([click, f"ad{ad}", f"site{draw.randrange(9)}", weight])
if not CONTROL:
    rows.sort(key=lambda row: -row[3])
rows[333333] = [1, "ad7", 90210]
with gzip.open("log.csv.gz", "wt", compresslevel=1) as file:
    file.write("click,ad,site,n\n" + "".join(",".join(map(str, row)) + "\n" for row in rows))
options = ["--format", "csv", "--label", "click", "--weight", "n", "--max-damaged", "0.01"]
options += ["--max-weight", "5000"]
code, report, last = train("--data", "log.csv.gz", *options, "--out", "m")
if "lost-clicks" in str(report.get("refusals")):
    end(1, f"one line refused the night: {report['refusals']}")
end(2 if code else 0, f"exit {code}: {last}")
