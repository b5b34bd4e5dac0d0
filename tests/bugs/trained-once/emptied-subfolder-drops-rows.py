#!/usr/bin/python3
"""A night is published without a third of its rows, with exit code 0 and no word of it.

One of three regions' folders holds only a file of no bytes, as after a copy to a full disk. That folder
is refused if --data names it, and so is an inner folder with no file. But this one passes inside its parent.

--control: the folder has no file.
"""

import os

import rig


def case():
    for region in "east", "west":
        rows = ((n % 2, f"{region}{n}") for n in range(1000))
        rig.write_rows(f"mon/{region}/part.csv", ["click", "row"], rows)
    os.mkdir("mon/north")
    if not rig.CONTROL:
        rig.write("mon/north/part.csv", "")
    words = ["--format=csv", "--label=click", "--model=count", "--out=m", "--workers=1"]
    job = rig.run("train", "--data=mon", *words, "--servers=2", seconds=400)
    if job.code != 0 and "north" not in job.err:
        raise rig.CannotJudge(rig.said(job))
    return job.code == 0, f"exit {job.code}; the folder is named: {'north' in job.text}"


rig.main(case)
