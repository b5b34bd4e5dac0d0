#!/usr/bin/python3
"""With --keep 0, night 2 is refused and night 3 is published. The refusal must still be there. --control has --keep 1."""

from rig.case_rig import CONTROL, last_line, main, night


def case(r):
    days, keep = r.nights(3), int(CONTROL)
    r.must(*night(days[0], "m", "--keep", keep))
    r.must(*night(days[1], "m", "--eval", r.test, "--max-loss", 0.001), code=3)
    before = r.versions("m")
    r.must(*night(days[2], "m"))
    after = r.versions("m")
    code, text = r.run("promote", "m", 2)
    return (
        after.get(2) != "refused",
        f"versions {before} became {after}; `promote m 2` exits {code}: {last_line(text)}",
    )


main(case)
