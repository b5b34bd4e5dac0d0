#!/usr/bin/python3
"""With --trials, a night that lost half of its 50,000 clicks is published.

Each night is 3,000 rows of totals, for ten million impressions at 0.5% clicks. --control writes a
fiftieth as many impressions, one to a row, and the same loss is refused.
"""

import numpy as np
from rig import CONTROL, end, must, named, predict, report, run, said, scratch, sigmoid, write_csv

rng = np.random.default_rng(1)
SITE, AD = rng.normal(0, 0.5, 30), rng.normal(0, 0.5, 100)


def write_night(path, kept=1.0):
    if CONTROL:
        site, ad = rng.integers(0, 30, 200000), rng.integers(0, 100, 200000)
        shown = np.ones(200000, int)
    else:
        site, ad = np.divmod(np.arange(3000), 100)
        shown = rng.integers(1000, 5700, 3000)
    clicked = rng.binomial(shown, kept * sigmoid(-5.5 + SITE[site] + AD[ad]))
    write_csv(
        path, dict(site=named("s", site), ad=named("a", ad), impressions=shown, clicks=clicked)
    )
    return shown, clicked


with scratch():
    train = [
        "train",
        "--format",
        "csv",
        "--label",
        "clicks",
        "--trials",
        "impressions",
        "--accept=uncompared",
        "--init",
        "m",
        "--out",
        "m",
    ]
    shown, clicked = write_night("test.csv")
    for night in range(8):
        write_night(f"{night}.csv")
        must(*train, "--data", f"{night}.csv")
    usual = report("m")["clicks"]
    before = predict("m", "test.csv") @ shown / clicked.sum()
    write_night("bad.csv", kept=0.5)
    result = run(*train, "--data", "bad.csv")
    if result.returncode in (2, 3):
        end(0, f"the night was refused (exit {result.returncode}): {said(result)}")
    if result.returncode != 0:
        end(2, f"could not judge: exit {result.returncode}: {said(result)}")
    after = predict("m", "test.csv") @ shown / clicked.sum()
    end(
        1,
        f"a night of {report('m')['clicks']} clicks, after eight of about {usual}, was published; "
        f"calibration on sound rows went from {before:.2f} to {after:.2f}",
    )
