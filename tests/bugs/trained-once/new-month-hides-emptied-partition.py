#!/usr/bin/python3
"""Every night retrains from nothing on the last week of a table in year=/month=/day=/region=. On a month's first day,
region=north is empty, though it had 300 rows on each earlier day, and the model is published without its rows.

--control: it is the month's twentieth day, and the night is refused.
"""

import datetime
import os

import rig


def case():
    last = datetime.date(2027, 2, 20 if rig.CONTROL else 1)
    data = []
    for age in range(7, -1, -1):
        day = f"logs/{last - datetime.timedelta(age):year=%Y/month=%m/day=%d}"
        data.append(f"--data={day}")
        for region in "east", "north":
            os.makedirs(folder := f"{day}/region={region}")
            if (age, region) != (0, "north"):
                rows = ((n % 2, f"{region}{age}u{n}") for n in range(300))
                rig.write_rows(f"{folder}/part.csv", ["click", "user"], rows)
    words = ["train", "--format=csv", "--label=click", "--model=count", "--out=m"]
    rig.must(*words, *data[:-1])
    job = rig.run(*words, *data[1:])
    is_refused = job.code == 2 and "empty-folder" in job.err
    return not is_refused, f"exit {job.code}, with {rig.report('m')['rows_trained']} of 4200 rows"


rig.main(case)
