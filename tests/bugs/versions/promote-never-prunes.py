#!/usr/bin/python3
"""versions.md: `--keep N` keeps N earlier versions. A folder whose nights are all trained with `--no-publish --keep 2`
and promoted keeps every one. --control: the nights publish by themselves."""

import json

import rig
from rig import CONTROL, main


def case():
    options = (
        "--format csv --label click --model count --init m --out m --servers 2 --workers 1 --keep 2"
    )
    for day in range(1, 12):
        with open(rig.path(f"d{day}.csv"), "w") as file:
            file.write("click,user\n" + "".join(f"{i % 2},u{day}x{i}\n" for i in range(500)))
        # The first night publishes, so that the folder knows its number.
        withheld = day > 1 and not CONTROL
        rig.must("train", "--data", f"d{day}.csv", *options.split(), *["--no-publish"] * withheld)
        if withheld:
            rig.must("promote", "m")
    versions = json.loads(rig.must("versions", "m", "--json").out)
    earlier = sum(entry["state"] == "earlier" for entry in versions)
    return earlier > 3, f"with --keep 2, 11 nights leave {earlier} earlier versions"


main(case)
