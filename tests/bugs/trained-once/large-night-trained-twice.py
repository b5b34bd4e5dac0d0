#!/usr/bin/python3
"""A night of over 256 MiB comes again under another name, with its rows in another order. It must not
be trained twice. --control gives the second night other rows.
"""

import os
import random

from rig import CONTROL, end, must, report, run, said, scratch


def rows(seed):
    draw, note = random.Random(seed), "x" * 900
    return [
        f"{int(draw.random() < 0.2)},a{draw.randrange(500)},u{draw.randrange(10**9)},{note}\n"
        for _ in range(320000)
    ]


def write(name, lines):
    with open(name, "w") as file:
        file.writelines(["click,ad,user,note\n", *lines])


with scratch():
    job = ["train", "--format", "csv", "--label", "click", "--ignore", "note", "--out", "m"]
    write("monday.csv", rows(1))
    must(*job, "--data", "monday.csv")
    os.remove("monday.csv")
    again = rows(2 if CONTROL else 1)
    random.Random(3).shuffle(again)
    write("again.csv", again)
    second = run(*job, "--data", "again.csv", "--init", "m")
    if second.returncode != 0 and "already holds" not in second.stderr:
        end(2, f"could not judge: exit {second.returncode}: {said(second)}")
    version = report("m")["version"]
    end(int(version != (2 if CONTROL else 1)), f"version {version} is current: {said(second)}")
