#!/usr/bin/python3
"""A night's labels are corrected by Spark, which names its files anew. It has as many rows as before, so `replay`
must take it, also when --keep has removed that night's version and kept the one before the chain.

--control: the night's version is kept.
"""

import shutil

import rig


def lay_out(day, name, flipped=0):
    shutil.rmtree(f"d{day}", ignore_errors=True)
    count = 100 if day else 5000
    rows = (((n + flipped) % 2, f"r{day}-{n}") for n in range(count))
    rig.write_rows(f"d{day}/{name}.csv", ["click", "row"], rows)


def case():
    words = ["--format=csv", "--label=click", "--model=count", "--init=m", "--out=m"]
    for day in range(6):
        lay_out(day, "part-0-aaa")
        rig.must("train", f"--data=d{day}", *words, f"--keep={7 if rig.CONTROL else 2}")
    kept = sorted(rig.versions("m"))
    lay_out(2, "part-0-bbb", flipped=1)
    job = rig.run("replay", "m", kept[0])
    return job.code != 0, f"with versions {kept}, exit {job.code}: {rig.last_line(job.err)}"


rig.main(case)
