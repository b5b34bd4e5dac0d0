#!/usr/bin/python3
"""FAILS FOR GOOD. Version 1 read `user` only as a number. The operator trains anew into the same
folder with --fresh --categorical user. Every `forget` now exits 1 with "This is a bug in Nightjar",
names no way out, and leaves the user in the current version.

docs/reference/forgetting.md gives exit code 1 only for a damaged folder. A version that reads the
column as a number is to be refused with code 2 and advice, or has nothing to remove.

--control: version 1 has the column as a category too."""

import random

import rig

job = ["train", "--format=csv", "--label=click", "--workers=1", "--servers=2", "--accept=all"]
for night, kind in enumerate(["--categorical" if rig.CONTROL else "--numeric", "--categorical"]):
    draw = random.Random(night)
    lines = [
        [int(draw.random() < 0.2), draw.randrange(1, 300), f"s{draw.randrange(5)}"]
        for _ in range(6000)
    ]
    rig.write_rows(f"{night}.csv", ["click", "user", "site"], lines)
    rig.must(*job, "--data", f"{night}.csv", "--out", "m", kind, "user", *["--fresh"] * night)
rig.write("values", "7\n")
result = rig.run("forget", "m", "--column", "user", "--values", "values")
rig.conclude(result.code not in (0, 2), f"forget exited {result.code}: {result.last}")
