#!/usr/bin/python3
"""A night's export has lost a column, which --ignore names. Half of its rows were in the night before.
They cannot be compared without that column, and are trained twice.

--control: the files still have the column.
"""

import rig


def night(name, first, *more):
    rows = ([n % 2, f"r{n}", *more] for n in range(first, first + 4000))
    rig.write_rows(name, ["click", "row", *more], rows)
    return [
        "train",
        "--data",
        name,
        "--format=csv",
        "--label=click",
        "--model=count",
        "--init=m",
        "--out=m",
    ]


def case():
    rig.must(*night("mon", 0, "site"))
    job = rig.run(*night("tue", 2000, *["site"] * rig.CONTROL), "--ignore=site")
    return job.code == 0, f"2000 of 4000 rows are repeats: exit {job.code}"


rig.main(case)
