#!/usr/bin/python3
"""A night's path is filled again with a fifth of its rows, and trained with `--accept overlap`. That is no
correction that "kept most of the rows", but `replay` takes it for one, and drops the rest with exit 0.
--control: the second delivery has as many rows, but other ones, and the replay is refused."""

import os
import random

import rig
from rig import CONTROL, main


def rows(seed, count):
    draw = random.Random(seed)
    return [
        f"{int(draw.random() < 0.2)},s{draw.randrange(30)},a{draw.randrange(200)},u{draw.randrange(50000)}\n"
        for _ in range(count)
    ]


def case():
    def night(folder, lines, *more):
        os.makedirs(rig.path(folder), exist_ok=True)
        with open(rig.path(folder, "part.csv"), "w") as file:
            file.writelines(["click,site,ad,user\n", *lines])
        options = "--format csv --label click --model count --init m --out m".split()
        rig.must("train", "--data", folder, *options, *more)

    def held():  # Each row counts three columns and the bias.
        return sum(int(line.split()[-1]) for line in rig.must("dump", "m").out.splitlines()) // 4

    night("d1", rows(1, 10000))
    day = rows(2, 10000)
    night("today", day)
    # The late rows, sent with the tail of the earlier delivery.
    again = rows(4, 2000) if CONTROL else day[-2000:]
    night("today", again + rows(3, 500), "--accept", "overlap,volume")
    before = held()
    replay = rig.run("replay", "m", 1, "--accept", "volume")
    after = held()
    return replay.code == 0 and after < 20000, (
        f"replay exited {replay.code} ('{replay.err.splitlines()[0]}'); "
        f"the model held {before} rows, and now holds {after}"
    )


main(case)
