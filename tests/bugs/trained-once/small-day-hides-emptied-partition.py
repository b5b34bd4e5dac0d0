#!/usr/bin/python3
"""Every night retrains from nothing on a growing table. A few rows with a wrong clock lie in dt=1970-01-01. The
newest day's region=north is empty, though it was on no other day, and the model is published without its rows.

--control: there are no such rows, and the night is refused.
"""

import os

import rig


def write(day, region, count):
    os.makedirs(folder := f"logs/dt={day}/region={region}")
    if count:
        rows = ((n % 2, f"{region}{day}u{n}") for n in range(count))
        rig.write_rows(f"{folder}/part.csv", ["click", "user"], rows)


def case():
    words = ["train", "--data=logs", "--format=csv", "--label=click", "--model=count", "--out=m"]
    for region in "east", "north":
        for day in 1, 2, 3:
            write(f"2027-01-0{day}", region, 1000)
        if not rig.CONTROL:
            write("1970-01-01", region, 3)
    rig.must(*words)
    write("2027-01-04", "east", 1000)
    write("2027-01-04", "north", 0)
    job = rig.run(*words)
    is_refused = job.code == 2 and "empty-folder" in job.err
    return not is_refused, f"exit {job.code}, with {rig.report('m')['rows_trained']} rows"


rig.main(case)
