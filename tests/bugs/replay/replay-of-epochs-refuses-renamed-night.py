#!/usr/bin/python3
"""A night was trained for two epochs. Spark corrects its labels, and names its file anew. It has as many rows as
before, so `replay` must take it, but says that it has twice as many and lacks a file.

--control: one epoch.
"""

import os

import rig


def write(night, name, every):
    rows = ((int(n % every == 0), f"{night}r{n}") for n in range(1000))
    rig.write_rows(f"night{night}/{name}.csv", ["click", "row"], rows)


def case():
    words = ["--format=csv", "--label=click", "--model=count", "--init=m", "--out=m"]
    words.append(f"--epochs={1 if rig.CONTROL else 2}")
    for night in range(2):
        write(night, "part-a", 2)
        rig.must("train", f"--data=night{night}", *words)
    os.remove("night1/part-a.csv")
    write(1, "part-b", 3)
    job = rig.run("replay", "m", 1)
    if job.code != 0 and "--fewer-files" not in job.err:
        rig.give_up(rig.said(job))
    return job.code != 0, f"exit {job.code}: {job.last}"


rig.main(case)
