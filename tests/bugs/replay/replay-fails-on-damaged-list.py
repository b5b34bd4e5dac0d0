#!/usr/bin/python3
"""A version's list of inputs is damaged, and the model is rolled back past it. `replay` cannot know that version's
night. It must not publish without it, and must exit 2 with a way on, since trying again cannot help.

--control: the list is sound, and `replay` succeeds.
"""

import glob

import rig


def case():
    for day in range(3):
        rig.must(*rig.counted(day, "m"))
    if not rig.CONTROL:
        rig.write(max(glob.glob("m/versions/*-trained.inputs")), "damaged")
    rig.must("rollback", "m", 1)
    job = rig.run("replay", "m", 1)
    is_right = job.code == 0 if rig.CONTROL else job.code == 2 and "train each night" in job.err
    return not is_right, f"exit {job.code}: {rig.last_line(job.err)}"


rig.main(case)
