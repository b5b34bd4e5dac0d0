#!/usr/bin/python3
"""A job fails, since its input changes, and is discarded. Like a cancelled job, it must leave the note in --out that
keeps it from publishing if an older store is restored.

--control: the job is discarded while it runs.
"""

import glob
import os

import rig


def case():
    rig.write_rows("night.csv", ["click", "row"], ((n % 2, f"r{n}") for n in range(20_000)))
    rig.apply_brake()
    words = ["--format=csv", "--label=click", "--model=count", "--step-rows=20", "--workers=1"]
    job = rig.start("train", "--data=night.csv", *words, "--out=m", "--state=state")
    rig.await_rows("state")
    if not rig.CONTROL:
        os.truncate("night.csv", 1000)
        rig.release_brake()
        if rig.finish(job)[0] == 0:
            rig.give_up("the job did not fail")
    rig.must("cancel", "--discard", "--state=state")
    notes = glob.glob("m/versions/*.withdrawn")
    return not notes, f"the notes are {notes}"


rig.main(case)
