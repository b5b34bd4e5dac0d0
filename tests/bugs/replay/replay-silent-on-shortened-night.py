#!/usr/bin/python3
"""A night's file has been cut to a tenth of its rows, and --keep has removed that night's version. `replay` must
refuse, or say that rows are missing.

--control: the night's version is kept.
"""

import rig


def write(day, count):
    rig.write_rows(
        f"d{day}/a.csv", ["click", "row"], ((n % 2, f"r{day}-{n}") for n in range(count))
    )


def case():
    words = ["--format=csv", "--label=click", "--model=count", "--init=m", "--out=m"]
    for day in range(6):
        write(day, 100 if day else 5000)
        rig.must("train", f"--data=d{day}", *words, f"--keep={7 if rig.CONTROL else 2}")
    write(2, 10)
    job = rig.run("replay", "m", 1)
    told = "now has" in job.err
    return (
        job.code == 0 and not told,
        f"exit {job.code}, {rig.rows('m')} of 5500 rows, told: {told}",
    )


rig.main(case)
