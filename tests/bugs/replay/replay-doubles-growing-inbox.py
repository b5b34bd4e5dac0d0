#!/usr/bin/python3
"""Monday trains an inbox. Tuesday trains it again, with its own new file and a backfill, under --accept overlap.
No file is late. `replay` must refuse, or give the same rows, but trains Tuesday's file twice and publishes.

--control: Tuesday's file lies with the backfill.
"""

import os

import rig
from rig import CONTROL, last_line, main


def case():
    def write(name):
        os.makedirs(os.path.dirname(rig.path(name)), exist_ok=True)
        with open(rig.path(name), "w") as file:
            file.write("click,row\n")
            file.writelines(f"{row % 2},{name}r{row}\n" for row in range(1000))

    job = ["train", "--format", "csv", "--label", "click", "--model", "count"]
    job += ["--init", "m", "--out", "m"]
    write("history/part.csv")
    rig.must(*job, "--data", "history")
    write("inbox/mon.csv")
    rig.must(*job, "--data", "inbox")
    write("backfill/tue.csv" if CONTROL else "inbox/tue.csv")
    write("backfill/part.csv")
    rig.must(*job, "--accept", "overlap", "--data", "inbox", "backfill")
    before = rig.rows("m")
    code, said = rig.outcome("replay", "m", 1)
    rows = rig.rows("m")
    return rows != before, f"replay exited {code}, {rows} rows for {before}: {last_line(said)}"


main(case)
