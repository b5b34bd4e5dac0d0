#!/usr/bin/python3
"""Release 0.4.0 trained rows 0 to 399, and then 400 to 799 with one more column. Half of the first night
is trained again, once the series has moved to another folder, or its first version is gone.

--control: the series stays as it is.
"""

import os
import tarfile

import rig


def night(first, init, out):
    rows = ([n % 2, f"r{n}", f"s{n % 7}"] for n in range(first, first + 400))
    rig.write_rows(f"from{first}.csv", ["click", "row", "site"], rows)
    words = ["train", "--format=csv", "--label=click", "--model=count", f"--data=from{first}.csv"]
    return [*words, "--init", init, "--out", out]


def case():
    with tarfile.open(f"{rig.ROOT}/tests/released/0.4.0-columns.tar.xz") as archive:
        archive.extractall("a")
        archive.extractall("b")
    moved = "a/model" if rig.CONTROL else "moved"
    rig.must(*night(800, "a/model", moved))
    if not rig.CONTROL:
        os.remove("b/model/versions/1.json")
    codes = {out: rig.run(*night(-200, out, out)).code for out in (moved, "b/model")}
    return set(codes.values()) != {2}, f"200 of 400 rows are repeats, and the exits are {codes}"


rig.main(case)
