#!/usr/bin/python3
"""`replay` trains nights without their `[[matrix]]` tables.
--control: the same penalty is given as `--l1`, without tables."""

import os
import random

import rig
from rig import CONTROL, CannotJudge, main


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


TABLES = """[[matrix]]
name = "context"
columns = ["site", "ad"]
size = 4096
[[matrix]]
name = "users"
columns = ["user"]
size = 16384
"""


def case():
    for day in (1, 2, 3):
        write_day(f"d{day}", day)
        with open(rig.path("job.toml"), "w") as file:
            file.write(("" if CONTROL else TABLES) + ("l1 = 2.0\n" if day > 1 else ""))
        rig.must("train", "job.toml", *night(f"d{day}")[1:])
    before = len(rig.must("dump", "m").out.splitlines())
    replay = rig.run("replay", "m", 1)
    if replay.code == 2:
        return False, "the replay was refused: " + replay.last
    if replay.code != 0:
        raise CannotJudge(replay.err)
    after = len(rig.must("dump", "m").out.splitlines())
    return (
        after > 2 * before,
        f"exit 0; the same files gave {before} weights, and {after} when replayed",
    )


main(case)
