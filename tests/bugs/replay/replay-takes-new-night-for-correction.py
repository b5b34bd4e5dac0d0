#!/usr/bin/python3
"""A new night comes under the name of an earlier one, after the series has used another path, and is trained
with `--accept overlap`. `replay` takes it for a correction, and drops the earlier night with exit 0.
--control: the new night has a path of its own."""

import os
import random

import rig
from rig import CONTROL, main


def case():
    def night(folder, seed, *more):
        draw = random.Random(seed)
        os.makedirs(rig.path(folder), exist_ok=True)
        with open(rig.path(folder, "part.csv"), "w") as file:
            file.write("click,site,user\n")
            for _ in range(5000):
                file.write(
                    f"{int(draw.random() < 0.2)},s{draw.randrange(30)},u{draw.randrange(50000)}\n"
                )
        options = "--format csv --label click --model count --init m --out m".split()
        rig.must("train", "--data", folder, *options, *more)

    def held():  # Each row counts two columns and the bias.
        return sum(int(line.split()[-1]) for line in rig.must("dump", "m").out.splitlines()) // 3

    night("first", 1)
    night("monday", 2)
    night("tuesday", 3)
    night("next-monday" if CONTROL else "monday", 4, "--accept", "overlap")
    before = held()
    replay = rig.run("replay", "m", 1)
    after = held()
    return (
        after != before,
        f"replay exited {replay.code}; the model held {before} rows, and now holds {after}",
    )


main(case)
