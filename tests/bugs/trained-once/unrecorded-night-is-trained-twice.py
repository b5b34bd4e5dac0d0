#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""WRONG ANSWER. An old release did not record the rows of a night. Once the user has accepted that, a
copy of that night is trained again.

--control: the user has not accepted it, and the copy is refused.
"""

import rig


def case():
    rig.unpack_old_night()
    if not rig.CONTROL:
        accepted = rig.follow_old_night("tue", {"east": range(2000, 2600)}, "--accept=uncompared")
        accepted.code == 0 or rig.give_up(rig.said(accepted))
    code = rig.follow_old_night("again", {"east": range(1000, 1600)}).code
    return code == 0, f"a copy of the old night exited {code}"


rig.main(case)
