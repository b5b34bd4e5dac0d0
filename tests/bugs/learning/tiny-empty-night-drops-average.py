#!/usr/bin/python3
"""A warm start on 20 rows, in which a column is empty, teaches nothing about it. An empty value must still score
about as the column's average. --control has 250 such rows."""

import random

from rig import CONTROL, end, run, train, write_rows

draw = random.Random(1)


def night(count, is_empty):
    rows = []
    for _ in range(count):
        site = draw.randrange(20)
        click = int(draw.random() < (0.5 if site < 4 else 0.01))
        rows.append((click, "" if is_empty else f"s{site}", f"ad{draw.randrange(10)}"))
    write_rows(f"{count}.csv", ["click", "site", "ad"], rows)
    options = ["--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    code, _, last = train("--data", f"{count}.csv", *options, "--accept", "all")
    if code != 0:
        end(2, f"could not judge: {last}")
    return [float(score) for score in run("predict", "m", "--data", "asked.csv").stdout.split()]


write_rows("asked.csv", ["site", "ad"], [("", "ad1"), ("new", "ad1")])
before = night(100000, False)[0]
empty, new = night(250 if CONTROL else 20, True)
end(
    int(empty < 0.8 * new),
    f"an empty site scored {before:.3f}, and now {empty:.3f}; a new one {new:.3f}",
)
