#!/usr/bin/python3
"""After 100 more jobs, a file that is half made of an old job's rows is trained without a word.

That is four days of hourly jobs. --control puts only five jobs between them.
"""

import numpy as np
from rig import CONTROL, allow_commands, end, must, named, run, said, scratch, write_csv

allow_commands(170)

rng = np.random.default_rng(1)


def rows(count):
    return dict(
        click=rng.integers(0, 2, count),
        ad=named("a", rng.integers(0, 50, count)),
        request=named("r", rng.integers(0, 10**12, count)),
    )


with scratch():
    train = [
        "train",
        "--model",
        "count",
        "--format",
        "csv",
        "--label",
        "click",
        "--init",
        "m",
        "--out",
        "m",
        "--servers",
        2,
    ]
    first = rows(4000)
    write_csv("first.csv", first)
    must(*train, "--data", "first.csv")
    for _ in range(5 if CONTROL else 101):
        write_csv("hour.csv", rows(300))
        must(*train, "--data", "hour.csv")
    new = rows(2000)
    write_csv("mixed.csv", {name: list(new[name]) + list(first[name][2000:]) for name in first})
    result = run(*train, "--data", "mixed.csv")
    if result.returncode == 2:
        end(0, "refused: " + said(result)[:160])
    if result.returncode != 0:
        end(2, f"could not judge: exit {result.returncode}: {said(result)}")
    twice = sum(line.split()[-1] == "2" for line in must("dump", "m").stdout.splitlines())
    end(1, f"exit 0, and {twice} request ids are now counted twice")
