#!/usr/bin/python3
"""Monday's paths have come to hold Tuesday's own file, in a folder where the nights shared nothing. It is no late
file, so `replay` must not train it twice. --control: Monday's paths do not hold it."""

import os

import rig
from rig import CONTROL, main


def case():
    def write(name):
        os.makedirs(os.path.dirname(rig.path(name)), exist_ok=True)
        with open(rig.path(name), "w") as file:
            file.write("click,row\n")
            file.writelines(f"{row % 2},{name}r{row}\n" for row in range(1000))

    job = ["train", "--format", "csv", "--label", "click", "--model", "count"]
    job += ["--init", "m", "--out", "m", "--accept", "overlap", "--data"]
    tuesday = "tue" if CONTROL else "logs/tue"
    write("both/part.csv")
    for folder, named in (("sun", "sun"), ("logs/mon", "logs"), (tuesday, tuesday)):
        write(folder + "/part.csv")
        rig.must(*job, named, "both")
    code, _ = rig.outcome("replay", "m", 1)
    rows = rig.rows("m")
    return rows != 6000, f"replay exited {code}, {rows} rows for 6000"


main(case)
