#!/usr/bin/python3
"""Files are named by day, month, year and time. 02:35 reads as 35 February, which sorts before the
1 March of 03:01 but lies after it. With a weekday's name in the rows, that night cannot be trained.

Kind: needless failure.
--control: the times are left out of the names.
"""

import numpy as np
import rig

WEEK = np.array("mon tue wed thu fri sat sun".split())
series = rig.TimedSeries(
    "m", "lr", 5000, lambda hours: 0, lambda hours: dict(day=WEEK[hours.astype(int) // 24])
)
words = "train --format csv --label click --accept all --init m --out m --data".split()
for day, time in enumerate(("_0301", "_0235")):
    path = f"logs/clicks_0{day + 1}-06-2024{'' if rig.CONTROL else time}.csv"
    series.write(path, 24 * day, 24 * day + 24, 5000)
    job = rig.run(*words, path) if day else rig.must(*words, path)
rig.end(job.code != 0, f"the second night exits {job.code}: {rig.said(job)}")
