#!/usr/bin/python3
"""SECURITY. On a series' first night, `owner` has one usual value, an e-mail address. On the second
it has several. `forget` of that address exits 0 and takes it out of the reports, but it stays in
plain text in versions/*-trained.inputs, and later nights copy it on.

That broke docs/reference/forgetting.md, whose "What stays" has only hashes.

--control: the first night has several owners too."""

import random
from pathlib import Path

import rig

ADDRESS, OTHERS = "alice@example.com", ["b@example.com", "c@example.com"]


def night(number, owners):
    draw = random.Random(number)
    lines = [
        [int(draw.random() < 0.2), f"u{draw.randrange(300)}", draw.choice(owners)]
        for _ in range(4000)
    ]
    rig.write_rows(f"{number}.csv", ["click", "user", "owner"], lines)
    job = ["train", "--format=csv", "--label=click", "--workers=1", "--servers=2", "--accept=all"]
    rig.must(*job, "--init=m", "--out=m", "--data", f"{number}.csv")


night(1, [ADDRESS, *OTHERS * rig.CONTROL])
night(2, [ADDRESS, *OTHERS])
rig.write("values", ADDRESS + "\n")
result = rig.run("forget", "m", "--column", "owner", "--values", "values")
if result.code != 0:
    rig.end(result.code != 2 or rig.CONTROL, f"forget exited {result.code}: {result.last}")
night(3, OTHERS)
files = [file for file in Path("m").rglob("*") if file.is_file()]
found = [file.name.rpartition("-")[2] for file in files if ADDRESS.encode() in file.read_bytes()]
rig.conclude(bool(found), f"after forget and one more night, these files have the address: {found}")
