#!/usr/bin/python3
"""A nightly command with --matrices is refused from the night on which a column comes or moves.

--control names --matrices on the first night only.
"""

import numpy as np
from rig import CONTROL, clicks, end, must, named, run, said, scratch, write_csv

rng = np.random.default_rng(1)
SITE, AD = rng.normal(0, 0.6, 50), rng.normal(0, 0.6, 200)


def night(day, rows=20000):
    site, ad = rng.integers(0, 50, rows), rng.integers(0, 200, rows)
    hours = rng.integers(0, 24, rows)
    return dict(
        click=clicks(rng, -1.5 + SITE[site] + AD[ad]),
        ts=[f"2027-01-{day:02} {hour:02}:10:00" for hour in hours],
        site=named("s", site),
        ad=named("a", ad),
        price=np.round(rng.lognormal(0, 0.5, rows), 2),
    )


with scratch():
    train = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    later = [] if CONTROL else ["--matrices", 3]
    write_csv("1.csv", night(4))
    must(*train, "--data", "1.csv", "--matrices", 3)
    write_csv("2.csv", night(5))
    must(*train, "--data", "2.csv", *later)
    appended = {**night(6), "os": named("o", rng.integers(0, 3, 20000))}
    moved = {**night(7), "os": named("o", rng.integers(0, 3, 20000))}
    moved = {name: moved[name] for name in sorted(moved)}
    refused = []
    for name, columns in (("appended", appended), ("moved", moved)):
        write_csv(name + ".csv", columns)
        result = run(*train, "--data", name + ".csv", *later)
        if result.returncode not in (0, 2):
            end(2, f"could not judge: exit {result.returncode}: {said(result)}")
        if result.returncode == 2:
            refused.append(f"{name}: {said(result).split(': ')[-1]}")
    if refused:
        end(1, "the unchanged command exited 2; " + "; ".join(refused))
    end(0, "a new last column and moved columns were both trained")
