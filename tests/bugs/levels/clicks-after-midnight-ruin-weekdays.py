#!/usr/bin/python3
"""A fixed bug, as its tester described it.

WRONG ANSWER. A few clicks after a night's midnight make a default `lr` series score the weekdays
that it has had at 13 to 16 times their true rate.

Each folder holds one day's impressions. A clicked row carries the time of its click, on average an
hour later, so 0.2% of a night's rows lie after its midnight, and all of those are clicks. Four
nights, from Monday on, exit 0 without a warning. From the third night on, a Tuesday's rows are
scored at about 14 times their clicks. In a longer series that first shows on the second Monday.
`deep` does the same. A mean delay of half an hour does no harm, and a77cfe63 gives 0.98 throughout.

It breaks L10, L11 and G3: the model is published at the level of its latest day, a weekday is
learnt only from its second time, and a model that is far from calibrated is refused.

The script accepts calibrated models, or a refusal. --control keeps the clicks' times before midnight.
"""

import numpy as np
import rig
from rig.impression_logs import impressions, outputs, without

rig.begin(115)
rng = np.random.default_rng(2)


def day_of(day, rows):
    return without(impressions(day, range(24), rows, shift=-1), "request")


ordinary, seen = day_of(12, 2000), []
for day in (4, 5, 6, 7):
    log = {name: np.asarray(values) for name, values in day_of(day, 10000).items()}
    delays = (log["click"] * rng.exponential(3600, len(log["click"]))).astype(int)
    times = log["ts"].astype("datetime64[s]") + delays
    if rig.CONTROL:
        times = np.minimum(times, np.datetime64(f"2024-03-{day:02}T23:59:59"))
    log["ts"], order = times.astype(str), np.argsort(times, kind="stable")
    folder = f"logs/dt=2024-03-{day:02}"
    rig.write_csv(f"{folder}/part-0.csv", {name: values[order] for name, values in log.items()})
    job = rig.run(
        "train",
        "--data",
        folder,
        "--format",
        "csv",
        "--label",
        "click",
        "--init",
        "m",
        "--out",
        "m",
    )
    if job.code != 0:
        if rig.CONTROL or job.code not in (2, 3):
            rig.give_up(rig.said(job))
        if not seen:
            rig.conclude(False, f"refused: {rig.said(job)}")
        break
    seen.append(round(float(outputs("m", ordinary).mean() / ordinary["click"].mean()), 2))
rig.conclude(
    any(abs(ratio - 1) > 0.25 for ratio in seen),
    f"{len(seen)} nights exited 0, and after each a Tuesday's calibration was {seen}",
)
