#!/usr/bin/python3
"""Nights like a promoted one are still refused, if the checks were calibration and constant.

Training keeps 30% of the rows without a click, on purpose; the held-out rows are whole.
--control thins the held-out rows too.
"""

import numpy as np
from rig import CONTROL, clicks, end, must, named, run, scratch, write_csv

rng = np.random.default_rng(1)
SITE, AD = rng.normal(0, 0.6, 50), rng.normal(0, 0.6, 200)


def write_rows(path, rows, kept):
    site, ad = rng.integers(0, 50, rows), rng.integers(0, 200, rows)
    labels = clicks(rng, -3.5 + SITE[site] + AD[ad])
    keep = (labels == 1) | (rng.random(rows) < kept)
    write_csv(
        path,
        dict(
            click=labels[keep],
            site=named("s", site[keep]),
            ad=named("a", ad[keep]),
            user=named("u", rng.integers(0, 300, keep.sum())),
        ),
    )


with scratch():
    write_rows("test.csv", 50000, 0.3 if CONTROL else 1)
    codes = []
    for night in range(3):
        write_rows(f"{night}.csv", 300000, 0.3)
        codes.append(
            run(
                "train",
                "--format",
                "csv",
                "--label",
                "click",
                "--init",
                "m",
                "--out",
                "m",
                "--data",
                f"{night}.csv",
                "--eval",
                "test.csv",
            ).returncode
        )
        if codes[-1] == 3:
            must("promote", "m")
    end(
        2 if set(codes) - {0, 3} else 1 if 3 in codes[1:] else 0,
        f"three like nights, each promoted if refused, exited {codes}",
    )
