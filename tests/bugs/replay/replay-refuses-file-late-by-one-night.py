#!/usr/bin/python3
"""Each night trains its own folder and the one before, with --accept overlap. A file comes late into a day's
folder, between the two nights that name it, so only the second reads it. An inbox that grows looks the same, so
`replay` must name the option that says which it is, and with that option train the nights again.

--control: the file comes after both nights.
"""

import os
import re

import rig
from rig import CONTROL, last_line, main


def case():
    def write(name, count):
        os.makedirs(os.path.dirname(rig.path(name)), exist_ok=True)
        with open(rig.path(name), "w") as file:
            file.write("click,row\n")
            file.writelines(f"{row % 2},{name}r{row}\n" for row in range(count))

    job = ["train", "--format", "csv", "--label", "click", "--model", "count"]
    job += ["--init", "m", "--out", "m", "--accept", "overlap", "--data"]
    for day in range(4):
        write(f"d{day}/part-0.csv", 1000)
        if day > 0:
            rig.must(*job, f"d{day - 1}", f"d{day}")
        if day == (3 if CONTROL else 2):
            write("d2/part-1.csv", 100)
    code, said = rig.outcome("replay", "m", 1)
    if advice := re.search(r"--late-files \w+", said):
        code, said = rig.outcome("replay", "m", 1, *advice[0].split())
    rows = rig.rows("m")
    return (
        code != 0 or rows != 6200,
        f"replay exited {code}, {rows} rows for 6200: {last_line(said)}",
    )


main(case)
