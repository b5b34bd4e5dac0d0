#!/usr/bin/python3
"""Requests keep the label's column, but empty. One of them has no value in any column."""

import random

from rig import CONTROL, end, must, run, scratch, write

with scratch():
    random.seed(1)
    lines = []
    for _ in range(20000):
        site, country = random.randrange(10), random.randrange(5)
        click = int(random.random() < 0.05 + site / 20 + country / 20)
        lines.append(f"{click},{f's{site}' if site else ''},{f'c{country}' if country else ''}\n")
    write("train.csv", "click,site,country\n" + "".join(lines))
    must("train", "--format", "csv", "--label", "click", "--data", "train.csv", "--out", "m")
    wanted = must("predict", "m", "--data", "train.csv").out.split()[:1000]
    write(
        "requests.csv",
        "site,country\n" + "".join(line[2:] for line in lines[:1000])
        if CONTROL
        else "click,site,country\n" + "".join(line[1:] for line in lines[:1000]),
    )
    result = run("predict", "m", "--data", "requests.csv")
    got = result.out.split()
    if result.code == 2 and not CONTROL:
        end(0, f"refused: {result.last}")
    paired = sum(a in (b, "nan") for a, b in zip(got, wanted, strict=False))
    end(
        0 if len(got) == paired == 1000 else 1,
        f"exit {result.code}: {len(got)} lines for 1000 rows, "
        f"of which {paired} stand beside their row; messages: {result.last or 'none'}",
    )
