#!/usr/bin/python3
"""Each night overwrites `in/part-*.csv`, and is given as a shell glob with `--accept overlap`. Monday has two files
and Tuesday three. `replay` must refuse, or keep both nights. --control: both have two files."""

import os

import rig
from rig import CONTROL, main


def case():
    os.mkdir(rig.path("in"))

    def night(day, names, *more):
        for index, name in enumerate(names):
            with open(rig.path(name), "w") as file:
                file.write("click,day,row\n")
                file.writelines(f"{row % 2},{day},{day}{index}-{row}\n" for row in range(1000))
        options = ["--format", "csv", "--label", "click", "--model", "count"]
        rig.must("train", "--data", *names, *options, "--init", "m", "--out", "m", *more)

    def counts():
        """A row's own id is counted once, so the second figure is that of the distinct rows."""
        values = [int(line.split()[-1]) for line in rig.must("dump", "m").out.splitlines()]
        return sum(values) // 3, sum(v < 10 for v in values), values.count(2)

    parts = [f"in/part-{index}.csv" for index in range(3)]
    night("sun", ["sunday.csv"])
    night("mon", parts[:2], "--accept", "overlap")
    night("tue", parts[:2] if CONTROL else parts, "--accept", "overlap")
    before = counts()
    replay = rig.run("replay", "m", 1)
    return counts() != before, (
        f"replay exited {replay.code}; (rows, distinct, twice) went from {before} to {counts()}"
    )


main(case)
