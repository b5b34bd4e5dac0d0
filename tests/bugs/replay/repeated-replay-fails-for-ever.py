#!/usr/bin/python3
"""`replay` of the last night succeeds, and is repeated, as a scheduler does that missed its end. With --state or
--store it then exits 1 with "run the command again", however often that is done.

--control: without --state.
"""

import rig


def case():
    where = [] if rig.CONTROL else ["--state=state"]
    for night in range(2):
        rig.must(*rig.counted(night, "m", *where))
    rig.must("replay", "m", 1, *where)
    repeats = [rig.run("replay", "m", 1, *where) for _ in range(3)]
    codes = [repeat.code for repeat in repeats]
    return codes[-1] == 1, f"the repeats exit {codes}: {repeats[-1].last}"


rig.main(case)
