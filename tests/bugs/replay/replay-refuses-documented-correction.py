#!/usr/bin/python3
"""A correction that drops 5% of a day's rows is trained straight after that day. Told that it was one, `replay`
must leave exactly the corrected rows. --control: it drops none and adds some."""

import json
import random

import rig
from rig import CONTROL, main


def rows(seed, count):
    draw = random.Random(seed)
    return [
        f"{int(draw.random() < 0.2)},s{draw.randrange(30)},u{draw.randrange(50000)}\n"
        for _ in range(count)
    ]


def case():
    def night(name, lines, *more):
        with open(rig.path(name), "w") as file:
            file.writelines(["click,site,user\n", *lines])
        rig.must(
            "train",
            "--data",
            name,
            *"--format csv --label click --model count --init m --out m".split(),
            *more,
        )

    night("d1.csv", rows(1, 10000))
    day = rows(2, 10000)
    night("d2.csv", day)
    night("d2.csv", day + rows(3, 500) if CONTROL else day[500:], "--accept", "overlap")
    job = json.loads(rig.must("versions", "m", "--json").out)[0]["job"]
    replay = rig.run("replay", "m", 1, "--correction", job)
    # Each row counts two columns and the bias.
    held = sum(int(line.split()[-1]) for line in rig.must("dump", "m").out.splitlines()) // 3
    return (
        replay.code != 0 or held != (20500 if CONTROL else 19500),
        f"replay exited {replay.code}, and the model holds {held} rows: {replay.last}",
    )


main(case)
