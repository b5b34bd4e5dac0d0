#!/usr/bin/python3
"""A candidate is deleted, though nothing was published, when jobs start from it.
--control: each candidate starts from version 1."""

import json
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


def states():
    return {v["version"]: v["state"] for v in json.loads(rig.must("versions", "m", "--json").out)}


def case():
    write_day("d1", 1)
    rig.must(*night("d1", "--keep", 2))
    for day in (2, 3, 4, 5):
        write_day(f"d{day}", day)
        rig.must(
            *night(
                f"d{day}", "--no-publish", "--init", f"m/versions/{1 if CONTROL else day - 1}.json"
            )
        )
    kept = states()
    return 2 not in kept, f"nothing was published, and the folder keeps {kept}"


main(case)
