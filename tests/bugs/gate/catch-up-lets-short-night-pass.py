#!/usr/bin/python3
"""An hourly series misses seven hours, and one job trains them with the accept that its refusal prints. A night whose
export died after nine hours must still be refused.

--control: each missed hour gets a job of its own.
"""

import numpy as np
import rig

TRAIN = "train --format csv --label click --init m --out m --workers 1 --data".split()
rng = np.random.default_rng(0)


def logs(day, hours):
    folders = [f"logs/date=2026-03-0{day}/hour={hour:02}" for hour in hours]
    for folder in folders:
        site = rng.integers(0, 30, 1000)
        columns = dict(site=rig.named("s", site), ad=rig.named("a", rng.integers(0, 200, 1000)))
        rig.write_csv(f"{folder}/p.csv", columns | {"click": rig.clicks(rng, site / 15 - 3)})
    return folders


def case():
    for day in 1, 2:
        rig.must(*TRAIN, *logs(day, range(24)))
    rig.must(*TRAIN, *logs(3, [0]))
    missed = logs(3, range(1, 8))
    for job in [[hour] for hour in missed] if rig.CONTROL else [[*missed, "--accept=volume,hours"]]:
        rig.must(*TRAIN, *job)
    logs(4, range(9))
    short = rig.run(*TRAIN, "logs/date=2026-03-04")
    if short.code != 0 and "hours:" not in short.err:
        rig.give_up(rig.said(short))
    if short.code != 0:
        rig.must(*TRAIN, *logs(4, range(24)))
    return short.code == 0, f"the short night exited {short.code}"


rig.main(case)
