#!/usr/bin/python3
"""Each night trains its own folder and the one before, with --accept overlap. A late file is added to an
earlier day's folder. `replay` must train the nights again with it, but it exits 2.

--control appends the late rows to a file that was there.
"""

import rig
from rig import CONTROL, last_line, main


def case():
    def write(name, count, mode="w"):
        with open(rig.path(name), mode) as file:
            file.write("click,row\n" if mode == "w" else "")
            file.writelines(f"{row % 2},{name}{mode}{row}\n" for row in range(count))

    job = ["train", "--format", "csv", "--label", "click", "--model", "count"]
    job += ["--init", "m", "--out", "m", "--accept", "overlap", "--data"]
    for day in range(4):
        rig.spawn(["mkdir", f"d{day}"]).wait()
        write(f"d{day}/part-0.csv", 1000)
        if day > 0:
            rig.must(*job, f"d{day - 1}", f"d{day}")
    write(*(("d2/part-0.csv", 100, "a") if CONTROL else ("d2/part-1.csv", 100)))
    code, said = rig.outcome("replay", "m", 1)
    rows = rig.rows("m")
    return (
        code != 0 or rows != 6200,
        f"replay exited {code}, {rows} rows for 6200: {last_line(said)}",
    )


main(case)
