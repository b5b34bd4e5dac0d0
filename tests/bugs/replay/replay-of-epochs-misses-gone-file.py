#!/usr/bin/python3
"""A night of two equally long files was trained for two epochs, and one file has gone since. `replay` must exit 2 and
ask for --fewer-files. It publishes the model without that file's rows, and says nothing.

--control: one epoch.
"""

import os

import rig


def case():
    words = ["--format=csv", "--label=click", "--model=count", "--init=m", "--out=m"]
    words.append(f"--epochs={1 if rig.CONTROL else 2}")
    for night in range(2):
        for part in "ab":
            rows = ((n % 2, f"{night}{part}{n}") for n in range(1000))
            rig.write_rows(f"night{night}/{part}.csv", ["click", "row"], rows)
        rig.must("train", f"--data=night{night}", *words)
    os.remove("night1/b.csv")
    job = rig.run("replay", "m", 1)
    if job.code != 0 and "--fewer-files" not in job.err:
        rig.give_up(rig.said(job))
    return job.code == 0, f"exit {job.code}: {rig.last_line(job.text)}"


rig.main(case)
