#!/usr/bin/python3
"""versions.md: `--keep N` keeps N refused or rolled-back versions. A replay's inner steps are counted among them, so
the only rolled-back version is deleted. --control: no replay."""

import rig
from rig import CONTROL, main


def case():
    def night(day):
        with open(rig.path(f"d{day}.csv"), "w") as file:
            file.write("click,user\n" + "".join(f"{i % 2},u{day}x{i}\n" for i in range(500)))
        options = "--format csv --label click --model count --init m --out m --keep 2"
        rig.must("train", "--data", f"d{day}.csv", *options.split())

    for day in (1, 2, 3):
        night(day)
    rig.must("rollback", "m")
    night(4)
    if not CONTROL:
        rig.must("replay", "m", 1)
        rig.must("replay", "m", 1)
    night(5)
    undo = rig.run("rollback", "m", 3)
    return undo.code != 0, f"rollback to the rolled-back version 3 exited {undo.code}: {undo.last}"


main(case)
