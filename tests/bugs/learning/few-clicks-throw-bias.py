#!/usr/bin/python3
"""With few clicks, the bias runs off to minus thousands, and a sound night is refused.
--control: 2% of the rows are clicks."""

import random

import rig
from rig import CONTROL, CannotJudge, main


def case():
    draw = random.Random(1)
    with open(rig.path("day.csv"), "w") as file:
        file.write("click,user,c\n")
        for _ in range(20000):
            click = int(draw.random() < (0.02 if CONTROL else 0.0005))
            file.write(f"{click},u{draw.randrange(100000)},c{draw.randrange(9)}\n")
    job = rig.run("train", "--data", "day.csv", "--format", "csv", "--label", "click", "--out", "m")
    if job.code not in (0, 3):
        raise CannotJudge(job.last)
    least = min(
        float(line.split()[-1]) for line in rig.must("dump", "m/versions/1.json").out.splitlines()
    )
    return least < -30, f"exit {job.code}; the lowest weight is {least}"


main(case)
