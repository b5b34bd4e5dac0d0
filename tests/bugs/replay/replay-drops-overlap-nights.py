#!/usr/bin/python3
"""`replay` silently drops nights that came from one path with `--accept overlap`.
--control: the nights are trained without `--accept overlap`, and the replay is refused."""

import os
import random

import rig
from rig import CONTROL, main


def write_day(folder, seed, rows=10000, extra=None):
    """`extra` gives the value of one more column, `discount`."""
    draw = random.Random(seed)
    os.makedirs(rig.path(folder), exist_ok=True)
    with open(rig.path(folder, "part.csv"), "w") as file:
        file.write("click,site,ad,user" + (",discount" if extra else "") + "\n")
        for _ in range(rows):
            site, ad, user = draw.randrange(30), draw.randrange(200), draw.randrange(50000)
            click = int(draw.random() < 0.04 + 0.2 * (site % 3 == 0) + 0.15 * (ad % 4 == 0))
            file.write(
                f"{click},s{site},a{ad},u{user}" + (f",{extra(draw)}" if extra else "") + "\n"
            )


def night(folder, *more):
    return [
        "train",
        "--data",
        folder,
        "--format",
        "csv",
        "--label",
        "click",
        "--init",
        "m",
        "--out",
        "m",
        *more,
    ]


def case():
    def rows():  # Each row counts three columns and the bias.
        return sum(int(line.split()[-1]) for line in rig.must("dump", "m").out.splitlines()) // 4

    write_day("d1", 1)
    rig.must(*night("d1", "--model", "count"))
    for day in (2, 3, 4):
        write_day("today", day)
        rig.must(*night("today", "--model", "count", *([] if CONTROL else ["--accept", "overlap"])))
    before = rows()
    replay = rig.run("replay", "m", 1)
    after = rows()
    return (
        after < before,
        f"replay exited {replay.code}; the model held {before} rows, and now holds {after}",
    )


main(case)
