#!/usr/bin/python3
"""One of a night's three files is deleted, or loses all its rows, or goes while a larger one comes late. `replay`
must not publish without its rows, unless it is told to. Files that were compressed, or written again under other
names, have not gone.

--control: no file goes.
"""

import re
import shutil

import rig


def lay_out(files, flipped=0):
    """`files` maps each name to the numbers of its rows."""
    shutil.rmtree("tue", ignore_errors=True)
    for name, numbers in files.items():
        rows = (((n + flipped) % 2, f"r{n}") for n in numbers)
        rig.write_rows(f"tue/{name}", ["click", "row"], rows)


def case():
    a, b, c, late = range(1000), range(1000, 2000), range(2000, 2500), range(3000, 4000)
    rig.must(*rig.counted(0, "m"))
    lay_out({"a.csv": a, "b.csv": b, "c.csv": c})
    words = ["--format=csv", "--label=click", "--model=count", "--init=m", "--out=m"]
    rig.must("train", "--data=tue", *words)
    for third in [] if rig.CONTROL else [{}, {"c.csv": []}, {"late.csv": late}]:
        lay_out({"a.csv": a, "b.csv": b, **third})
        job = rig.run("replay", "m", 1)
        if job.code != 2 or rig.rows("m") != 3500:
            return True, f"beside {third}, replay exited {job.code} with {rig.rows('m')} rows"
    lay_out({"a.csv.gz": a, "b.csv.gz": b, "c.csv.gz": c, "late.csv": late})
    rig.must("replay", "m", 1)
    lay_out({"part-0.csv": [*a, *c], "part-1.csv": [*b, *late]}, flipped=1)
    rig.must("replay", "m", 1)
    lay_out({"part-0.csv": [*a, *c]})
    advice = re.search(r"--fewer-files \w+", rig.run("replay", "m", 1).err)
    rig.must("replay", "m", 1, *(advice[0].split() if advice else []))
    return rig.rows("m") != 2500, f"told to do without a file, it has {rig.rows('m')} rows"


rig.main(case)
