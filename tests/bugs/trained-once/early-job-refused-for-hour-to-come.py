#!/usr/bin/python3
"""Every night retrains from nothing on a growing table of year=/month=/day=/hour= folders, whose writer makes a day's
folders at midnight. One job starts just after one. The next starts just before one, and is refused because that hour
is still empty.

Kind: false refusal
--control: both start just after one.
"""

import datetime
import os

import rig

FIRST = datetime.date.today() - datetime.timedelta(33)  # The last two days are yet to come.


def write(number, hours):
    day = FIRST + datetime.timedelta(number)
    for hour in range(4):
        os.makedirs(folder := f"logs/{day:year=%Y/month=%m/day=%d}/hour={hour:02}", exist_ok=True)
        if hour < hours:
            rows = ((n % 2, f"d{number}h{hour}u{n}") for n in range(200))
            rig.write_rows(f"{folder}/part.csv", ["click", "user"], rows)


def case():
    words = ["train", "--data=logs", "--format=csv", "--label=click", "--model=count", "--out=m"]
    for number in range(35):
        write(number, 4)
    write(35, 2)
    rig.must(*words)
    write(35, 4)
    write(36, 2 if rig.CONTROL else 1)
    job = rig.run(*words)
    if job.code != 0 and "empty-folder" not in job.err:
        rig.give_up(rig.said(job))
    return job.code != 0, f"exit {job.code}: {rig.said(job)}"


rig.main(case)
