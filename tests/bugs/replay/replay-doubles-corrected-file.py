#!/usr/bin/python3
"""A night is trained from a folder. One of its files is corrected, and trained alone with `--accept overlap`.
`replay` must refuse, or leave each row once. --control: the correction names the folder too."""

import os

import rig
from rig import CONTROL, last_line, main


def case():
    def write(name, first, end):
        with open(rig.path("day", name), "w") as file:
            file.write("click,row\n")
            file.writelines(f"{row % 2},x{row}\n" for row in range(first, end))

    def train(data, *more):
        options = ["--format", "csv", "--label", "click", "--model", "count"]
        rig.must("train", "--data", data, *options, "--init", "m", "--out", "m", *more)

    rig.must(*rig.counted(0, "m"))
    os.mkdir(rig.path("day"))
    write("a.csv", 0, 1000)
    write("b.csv", 1000, 2000)
    train("day")
    write("b.csv", 1050, 2000)
    train("day" if CONTROL else "day/b.csv", "--accept", "overlap")
    code, said = rig.outcome("replay", "m", 1)
    rows = rig.rows("m")
    return (
        code == 0 and rows != 2950,
        f"replay exited {code}, with {rows} rows for 2950: {last_line(said)}",
    )


main(case)
