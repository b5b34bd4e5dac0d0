#!/usr/bin/python3
"""versions.md: "The folder remembers N". Nine nights are trained with `--no-publish --keep 30` and promoted. A tenth,
without --keep, deletes all but 7 earlier versions. --control: the nine publish by themselves."""

import json

import rig
from rig import CONTROL, main


def case():
    def night(day, *more):
        with open(rig.path(f"d{day}.csv"), "w") as file:
            file.write("click,user\n" + "".join(f"{i % 2},u{day}x{i}\n" for i in range(500)))
        options = (
            "--format csv --label click --model count --init m --out m --servers 2 --workers 1"
        )
        rig.must("train", "--data", f"d{day}.csv", *options.split(), *more)

    for day in range(1, 10):
        night(day, "--keep", 30, *([] if CONTROL else ["--no-publish"]))
        if not CONTROL:
            rig.must("promote", "m")
    night(10)
    kept = sorted(entry["version"] for entry in json.loads(rig.must("versions", "m", "--json").out))
    return len(kept) != 10, f"after --keep 30, the folder has the versions {kept}"


main(case)
