"""A series whose nights gain columns."""

import random

from rig.common import must, write


def night(seed, *columns):
    draw = random.Random(seed)
    lines = [",".join(["click", "site", *columns])]
    for _ in range(30000):
        site = draw.randrange(20)
        click = int(draw.random() < 0.03 + site / 100)
        lines.append(f"{click},s{site}" + "".join(f",v{draw.randrange(10)}" for _ in columns))
    write(f"{seed}.csv", "\n".join(lines) + "\n")
    options = ["--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    must("train", *options, "--data", f"{seed}.csv")
