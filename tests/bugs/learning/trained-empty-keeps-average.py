#!/usr/bin/python3
"""400 of 400,000 rows have an empty site, and 16 of those are clicks. The column's average is 0.11. The model must score an
empty site nearer to 0.04 than to that. It tries 24 such files. --control has 8,000 such rows."""

import random

from rig import CONTROL, allow_commands, end, run, train, write_rows

allow_commands(150)

write_rows("asked.csv", ["site", "ad"], [("", "ad1")])
scores = []
for seed in range(24):
    draw, rows = random.Random(seed), []
    for row in range(400000):
        site = draw.randrange(20)
        click = int(draw.random() < (0.5 if site < 4 else 0.01))
        if row < (8000 if CONTROL else 400):
            rows.append((int(row % 25 == 0), "", f"ad{draw.randrange(10)}"))
        else:
            rows.append((click, f"s{site}", f"ad{draw.randrange(10)}"))
    draw.shuffle(rows)
    write_rows("log.csv", ["click", "site", "ad"], rows)
    code, _, last = train("--data", "log.csv", "--format", "csv", "--label", "click", "--out", seed)
    if code != 0:
        end(2, f"could not judge: {last}")
    scores.append(round(float(run("predict", seed, "--data", "asked.csv").stdout), 3))
end(int(max(scores) > 0.085), f"an empty site scores {sorted(scores)}")
