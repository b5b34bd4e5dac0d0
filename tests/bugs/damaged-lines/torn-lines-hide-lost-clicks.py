#!/usr/bin/python3
"""In a file of totals, ten damaged lines hold most clicks. They are torn off before their weight, or hold only
numbers and lack two fields. The night must be refused.

--control: those lines have a field too many instead."""

import random

from rig import CONTROL, end, run, write_rows


def is_published(name, header, rows, whole, kept, *options):
    for row in range(5000, 20000, 1500):
        rows[row] = [*whole, whole[-1]] if CONTROL else whole[:kept]
    write_rows(f"{name}.csv", header, rows)
    data = ["--data", f"{name}.csv", "--format", "csv", "--label", "click"]
    done = run("train", *data, *options, "--out", name)
    if done.returncode != 0 and "--max-damaged" not in done.stderr:
        end(2, done.stderr)
    return done.returncode == 0


random.seed(1)
weighted, totals = [], []
for _ in range(20000):
    ad, site, shown = random.randrange(50), random.randrange(9), random.randrange(1, 20)
    clicks = [int(random.random() < 0.02 + ad / 500) for _ in range(shown)]
    weighted.append([clicks[0], f"ad{ad}", f"site{site}", shown])
    totals.append([sum(clicks), shown, ad, site])
cases = [
    ("torn", ["click", "ad", "site", "n"], weighted, [1, "ad7", "site1", 4000], 2, "--weight", "n"),
    ("numbers", ["click", "n", "ad", "site"], totals, [4000, 50000, 7, 1], 2, "--trials", "n"),
]
published = [case[0] for case in cases if is_published(*case)]
end(int(bool(published)), f"published without 40000 of about 54000 clicks: {published}")
