#!/usr/bin/python3
"""One candidate is trained from another, which came from the current version. A bare `promote` loses nothing, so it
must publish it. It must still refuse once the chain's start is no longer current. --control: there is no chain."""

import rig
from rig import CONTROL, last_line, main


def case():
    def chain(first):
        rig.must(*rig.counted(first, "m", "--no-publish"))
        if not CONTROL:
            parent = f"m/versions/{max(rig.versions('m'))}.json"
            rig.must(*rig.counted(first + 1, "m", "--no-publish", init=parent))

    rig.must(*rig.counted(0, "m"))
    chain(1)
    code, said = rig.outcome("promote", "m")
    if code != 0 or rig.rows("m") != (2000 if CONTROL else 3000):
        return True, f"promote exited {code}: {last_line(said)}"
    chain(3)
    rig.must("rollback", "m")
    code, _ = rig.outcome("promote", "m")
    return rig.rows("m") != 1000, f"after a rollback, promote exited {code}"


main(case)
