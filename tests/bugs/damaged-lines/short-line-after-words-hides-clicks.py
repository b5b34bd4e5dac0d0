#!/usr/bin/python3
"""In a file of totals whose counts come last, the lines of the biggest ad lack a field of words. They hold most
clicks, so the night must be refused. --control gives those lines a field too many instead."""

import random

from rig import CONTROL, end, run, write_rows

draw = random.Random(1)
rows = []
for _ in range(20000):
    ad = draw.randrange(50)
    click = int(draw.random() < 0.02 + ad / 500)
    rows.append([click, f"ad{ad}", f"site{draw.randrange(9)}", draw.randrange(1, 20)])
for row in range(5000, 20000, 1500):
    rows[row] = [1, "ad7", *(["site1", "x"] if CONTROL else []), 4000]
write_rows("log.csv", ["click", "ad", "site", "n"], rows)
done = run("train", *"--data log.csv --format csv --label click --weight n --out model".split())
said = [line.strip() for line in done.stderr.splitlines() if "--max-damaged" in line]
if done.returncode != 0 and not said:
    end(2, done.stderr)
total = sum(row[0] * row[-1] for row in rows)
end(0 if said else 1, said[0] if said else f"published without 40000 of {total} clicks")
