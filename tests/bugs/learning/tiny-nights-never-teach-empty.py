#!/usr/bin/python3
"""After one large night, thirty warm starts of 190 rows hold some 1,700 empty sites, of which 3.5% are clicks. An
empty site must then score near that rate. --control spells those sites --."""

import random

from rig import CONTROL, allow_commands, end, run, train, write_rows

allow_commands(150)

draw, empty, seen = random.Random(1), "--" if CONTROL else "", []
for night in range(31):
    rows = []
    for _ in range(190 if night else 100000):
        site = draw.randrange(20)
        is_empty = night > 0 and draw.random() < 0.3
        click = int(draw.random() < (0.035 if is_empty else 0.5 if site < 4 else 0.01))
        seen += [click] * is_empty
        rows.append((click, empty if is_empty else f"s{site}", f"ad{draw.randrange(10)}"))
    write_rows(f"{night}.csv", ["click", "site", "ad"], rows)
    options = ["--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    code, _, last = train("--data", f"{night}.csv", *options, "--accept", "all")
    if code != 0:
        end(2, f"could not judge: {last}")
write_rows("asked.csv", ["site", "ad"], [(empty, f"ad{ad}") for ad in range(10)])
score = sum(map(float, run("predict", "m", "--data", "asked.csv").stdout.split())) / 10
rate = sum(seen) / len(seen)
end(int(score > 1.8 * rate), f"{len(seen)} such rows clicked at {rate:.3f}, and score {score:.3f}")
