#!/usr/bin/python3
"""With --keep 0, night 2 is refused and night 3 is published. The refusal must still be there. --control has --keep 1."""

import rig
from rig import CONTROL, last_line, main, night


def case():
    days, keep = rig.nights(3), int(CONTROL)
    rig.must(*night(days[0], "m", "--keep", keep))
    rig.must(*night(days[1], "m", "--eval", rig.path("gen/test"), "--max-loss", 0.001), code=3)
    before = rig.versions("m")
    rig.must(*night(days[2], "m"))
    after = rig.versions("m")
    code, text = rig.outcome("promote", "m", 2)
    return (
        after.get(2) != "refused",
        f"versions {before} became {after}; `promote m 2` exits {code}: {last_line(text)}",
    )


main(case)
