#!/usr/bin/python3
"""An interrupted `replay --state DIR` can never be repeated.
--control: no `--state`."""

import os
import random
import signal
import time

import rig
from rig import CONTROL, CannotJudge, main, until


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
    for day in (1, 2, 3):
        write_day(f"d{day}", day, rows=50000)
        rig.must(*night(f"d{day}", "--step-rows", 16))
    command = ["replay", "m", 1, *([] if CONTROL else ["--state", "st"])]
    first = rig.start(*command)
    until(lambda: first.err.count("Starting job") == 2, 40, "the second night", every=0.1)
    first.send_signal(signal.SIGINT)
    if first.wait() == 0:
        raise CannotJudge("the replay ended before Ctrl-C")
    time.sleep(2)
    again = rig.run(*command)
    return again.code != 0, f"the repeat exited {again.code}: " + " ".join(
        again.err.splitlines()[-2:]
    )


main(case)
