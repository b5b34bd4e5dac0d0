#!/usr/bin/python3
"""A warm start on 20 rows, in 19 of which a column is empty, teaches next to nothing about it. An empty value
must still score about as the column's average. --control has it empty in all 20."""

import random

from rig import CONTROL, end, run, train, write_rows

draw = random.Random(1)


def night(count, empty):
    rows = []
    for row in range(count):
        site = draw.randrange(20)
        click = int(draw.random() < (0.5 if site < 4 else 0.01))
        rows.append((click, "" if row < empty else f"s{site}", f"ad{draw.randrange(10)}"))
    write_rows(f"{count}.csv", ["click", "site", "ad"], rows)
    options = ["--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    code, _, last = train("--data", f"{count}.csv", *options, "--accept", "all")
    if code != 0:
        end(2, f"could not judge: {last}")
    return [float(score) for score in run("predict", "m", "--data", "asked.csv").stdout.split()]


write_rows("asked.csv", ["site", "ad"], [("", "ad1"), ("new", "ad1")])
before = night(100000, 0)[0]
empty, new = night(20, 20 if CONTROL else 19)
end(
    int(empty < 0.8 * new),
    f"an empty site scored {before:.3f}, and now {empty:.3f}; a new one {new:.3f}",
)
