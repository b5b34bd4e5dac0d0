#!/usr/bin/python3
"""Hourly jobs follow a week of nights. No hour may need --accept, however quiet or busy it is.
An hour that has lost most of its rows must still be refused, and so must a short night after them.

Kind: sound job refused.
--control: only the nights are trained.
"""

import numpy as np
import rig

TRAIN = "train --format csv --label click --init m --out m --workers 1 --data".split()
ROWS_BY_HOUR = [2000, 1300, 1000, 800, 800, 1200, 2000, 3700, 4500] + [5000] * 7
rng = np.random.default_rng(0)


def logs(folder, rows):
    site, ad = rng.integers(0, 30, rows), rng.integers(0, 200, rows)
    click = (rng.random(rows) < 0.03 + site / 400 + ad / 4000) * 1
    rig.write_csv(
        f"logs/{folder}/p.csv", dict(site=rig.named("s", site), ad=rig.named("a", ad), click=click)
    )
    return "logs/" + folder


for day in range(1, 8):
    rig.must(*TRAIN, logs(f"date=2027-01-0{day}", 100_000))
if rig.CONTROL:
    rig.end(0, "the nights were published")
for hour, rows in enumerate(ROWS_BY_HOUR):
    job = rig.run(*TRAIN, logs(f"date=2027-01-08/hour={hour:02}", rows))
    if job.code != 0:
        rig.end(1, f"hour {hour} exited {job.code}: {job.err}")
for folder, rows in ("date=2027-01-08/hour=16", 100), ("date=2027-01-09", 20_000):
    short = rig.run(*TRAIN, logs(folder, rows))
    if short.code == 0 or "volume" not in short.err:
        rig.end(1, f"{rows} rows in {folder} exited {short.code}: {rig.said(short)}")
rig.end(0, "every hour passed, and the short jobs were refused")
