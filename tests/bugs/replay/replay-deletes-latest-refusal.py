#!/usr/bin/python3
"""The steps of replays push out the latest refusal.
--control: one replay."""

import json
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


def states():
    return {v["version"]: v["state"] for v in json.loads(rig.must("versions", "m", "--json").out)}


def case():
    for day in (1, 2, 3):
        write_day(f"d{day}", day)
        rig.must(*night(f"d{day}", "--keep", 2))
    write_day("d4", 4)
    write_day("held-out", 99)
    if rig.run(*night("d4", "--eval", "held-out", "--max-loss", 0.01)).code != 3:
        raise CannotJudge("night 4 was not refused")
    for _ in range(1 if CONTROL else 2):
        rig.must("replay", "m", 1)
    kept = states()
    return kept.get(
        4
    ) != "refused", f"version 4 was the latest refusal, and the folder keeps {kept}"


main(case)
