#!/usr/bin/python3
"""A candidate has `--keep 1`. A later candidate raises the number to 30. Promoting the first must not delete
versions. --control: the first has no `--keep`."""

import rig
from rig import CONTROL, main


def case():
    for night in range(3):
        rig.must(*rig.counted(night, "m"))
    rig.must(*rig.counted(3, "m", "--no-publish", *([] if CONTROL else ["--keep", 1])))
    rig.must(*rig.counted(4, "m", "--no-publish", "--keep", 30))
    rig.must("promote", "m", 4)
    return 1 not in rig.versions("m"), f"the folder keeps {rig.versions('m')}"


main(case)
