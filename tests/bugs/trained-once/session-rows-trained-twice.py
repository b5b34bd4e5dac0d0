#!/usr/bin/python3
"""A log has a row for each page view, and a visit's rows are equal and come together. Its file
grows by a tenth after it was trained. The next job must exit 2, and not train the old rows again.

--control gives each visit one row.
"""

import numpy as np
from rig import CONTROL, clicks, end, must, named, report, run, said, scratch, write_csv

rng = np.random.default_rng(1)
effects = rng.normal(0, 0.7, 200)
ROWS = 330_000
site = rng.integers(0, 200, ROWS)
visits = dict(
    bought=clicks(rng, effects[site] - 3.7),
    site=named("s", site),
    device=named("d", rng.integers(0, 4, ROWS)),
    country=named("c", rng.integers(0, 5, ROWS)),
)
views = np.repeat(np.arange(ROWS), rng.geometric(1 if CONTROL else 1 / 10, ROWS))


def write(rows):
    write_csv("day.csv", {name: np.array(values)[views[:rows]] for name, values in visits.items()})


with scratch():
    job = ["train", "--format", "csv", "--label", "bought", "--data", "day.csv"]
    job += ["--init", "m", "--out", "m"]
    write(300_000)
    must(*job)
    write(ROWS)
    again = run(*job)
    if again.returncode == 2 and "already holds" in again.stderr:
        end(0, "the grown file was refused")
    if again.returncode != 0:
        end(2, f"could not judge: exit {again.returncode}: {said(again)}")
    end(1, f"300,000 of 330,000 rows were trained twice, into version {report('m')['version']}")
