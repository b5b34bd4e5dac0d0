#!/usr/bin/python3
"""In a file of totals, the lines of the biggest ads lack their last field. They hold most clicks, and their label and
trials come first and are intact. The night must be refused.

--control: those lines have a field too many instead."""

import random

from rig import CONTROL, end, run, write_rows

random.seed(1)
rows = []
for _ in range(20000):
    ad, shown = random.randrange(50), random.randrange(1, 20)
    clicks = sum(random.random() < 0.02 + ad / 500 for _ in range(shown))
    rows.append([clicks, shown, f"ad{ad}", f"site{random.randrange(9)}"])
for row in range(5000, 20000, 1500):
    rows[row] = [4000, 50000, "ad7", *(["site1", "x"] if CONTROL else [])]
write_rows("log.csv", ["click", "shown", "ad", "site"], rows)
done = run("train", *"--data log.csv --format csv --label click --trials shown --out model".split())
said = [line.strip() for line in done.stderr.splitlines() if "--max-damaged" in line]
if done.returncode != 0 and not said:
    end(2, done.stderr)
total = sum(row[0] for row in rows)
end(0 if said else 1, said[0] if said else f"published without 40000 of {total} clicks")
