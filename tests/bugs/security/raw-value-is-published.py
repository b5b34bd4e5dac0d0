#!/usr/bin/python3
"""No value of the logs may reach a model's folder. Here a user who always clicks makes the check `slices` object, by
a category and by a list's item, and the objection is accepted. A stray address stands in a column of numbers. The
refusal, which only the operator sees, must still name the user, and a row with that address must still be scored.

Kind: leak
--control: the logs have neither.
"""

import random
from pathlib import Path

import rig

USER, ITEM, ADDRESS = "user-heron", "tag-egret", "plover@mail.invalid"


def night(number, *options):
    draw, rows = random.Random(number), []
    for row in range(30_000):
        user, price = draw.randrange(20), draw.randrange(1000) / 10
        tags = f"t{draw.randrange(10)}|t{draw.randrange(10)}"
        rows.append([int(draw.random() < 0.05 + user / 200), f"u{user}", tags, price])
        if number == 2 and row % 20 == 0 and not rig.CONTROL:
            rows[-1][:3] = 1, USER, f"{ITEM}|t1"
        if row % 1000 == 7 and not rig.CONTROL:
            rows[-1][3] = ADDRESS
    rig.write_rows(f"{number}.csv", ["click", "user", "tags", "price"], rows)
    words = [
        "--format=csv",
        "--label=click",
        "--list=tags:|",
        "--init=m",
        "--out=m",
        "--max-damaged=0",
    ]
    return ["train", f"--data={number}.csv", *words, *options]


rig.must(*night(0))
rig.must(*night(1))
if not rig.CONTROL:
    refused = rig.run(*night(2))
    if refused.code != 2 or USER not in refused.err or ITEM not in refused.err:
        rig.give_up(f"the gate did not name the user and the item: {refused.err}")
rig.must(*night(2, "--accept=all"))
rig.must("predict", "m", "--data=2.csv")
files = [file.read_bytes() for file in Path("m").rglob("*") if file.is_file()]
# The report has bytes in base64, and "cGxvdmVy" is the address's start.
texts = [USER, ITEM, ADDRESS, "cGxvdmVy"]
leaks = [text for text in texts if any(text.encode() in file for file in files)]
rig.end(bool(leaks), f"the folder holds {leaks}: {rig.report('m')['gate'].get('accepted')}")
