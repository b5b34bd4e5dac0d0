#!/usr/bin/python3
"""Every night retrains from nothing on a growing table, whose writer makes a day's folders at midnight. One job starts
just after midnight, when the new day has a few rows. The next starts at two, and is refused because the day's later
hours are empty, as they were the night before.

--control: the first job starts at one.
"""

import datetime
import os

import rig


def write(day, counts):
    date = datetime.date.today() + datetime.timedelta(day - 1)  # The last two days are yet to come.
    for hour in range(24):
        os.makedirs(folder := f"logs/dt={date}/hour={hour:02}", exist_ok=True)
        if hour < len(counts):
            rows = ((n % 2, f"d{day}h{hour}u{n}") for n in range(counts[hour]))
            rig.write_rows(f"{folder}/part.csv", ["click", "user"], rows)


def case():
    words = ["train", "--data=logs", "--format=csv", "--label=click", "--model=count", "--out=m"]
    write(1, [300] * 24)
    write(2, [300] * 24)
    write(3, [300 if rig.CONTROL else 10])
    rig.must(*words)
    write(3, [300] * 24)
    write(4, [300] * 2)
    job = rig.run(*words)
    if job.code != 0 and "empty-folder" not in job.err:
        rig.give_up(rig.said(job))
    return job.code != 0, f"exit {job.code}: {rig.said(job)}"


rig.main(case)
