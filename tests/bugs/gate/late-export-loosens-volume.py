#!/usr/bin/python3
"""Daily files are named by the time of their export. One export is late, and comes two hours
before the next. Days later, a night that has lost 87% of its rows must still be refused.

--control has every export on time.
"""

import numpy as np
from rig import CONTROL, clicks, end, must, run, said, scratch, write_csv

rng = np.random.default_rng(1)
effects = rng.normal(0, 0.7, 200)


def night(exported, rows=20000):
    ad, site = rng.integers(0, 200, rows), rng.integers(0, 5000, rows)
    name = f"logs/clicks_{exported}.csv"
    write_csv(name, dict(click=clicks(rng, effects[ad] - 2), ad_id=ad, site_id=site))
    job = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    return [*job, "--data", name]


with scratch():
    for day in range(1, 9):
        late = day == 4 and not CONTROL
        must(*night("20270106_010000" if late else f"202701{day + 1:02}_030000"))
    short = run(*night("20270110_040000", rows=2600))
    if short.returncode != 0 and "volume" not in short.stderr:
        end(2, f"could not judge: {said(short)}")
    end(int(short.returncode == 0), f"2,600 rows after nights of 20,000 exited {short.returncode}")
