#!/usr/bin/python3
"""The logs have times like 2024-09-14T18:30:00. A caller, or a file for `predict`, has the same moments
as 20240914183000 or 2024091418. They must be refused or read rightly, and not taken for Unix times.

--control: the moments are sent as Unix times.
"""

import numpy as np
import rig
from rig.timed_logs import as_times, daily_cycle

import nightjar

rig.begin(60)
rng = np.random.default_rng(0)
hours = np.sort(rng.uniform(0, 168, 60_000))
clicks = rig.clicks(rng, -2 + 2 * daily_cycle(hours) + 0.5 * (hours >= 120))
rig.write_csv("logs.csv", {"ts": as_times(hours), "click": clicks})
rig.must(*"train --format csv --label click --data logs.csv --out m".split())
model, times = nightjar.load("m"), as_times(np.arange(168.0, 336))
right, worst = model.predict({"ts": times}), {}
for form in "%Y%m%d%H%M%S", "%Y%m%d%H":
    moments = times.astype("M8[s]")
    sent = moments.astype(int) if rig.CONTROL else [t.strftime(form) for t in moments.tolist()]
    rig.write_csv("sent.csv", {"ts": sent})
    try:
        worst[f"Python, {sent[0]}"] = model.predict({"ts": sent}) / right
    except nightjar.Error:
        pass
    done = rig.run("predict", "m", "--data", "sent.csv")
    if done.code == 0 and "nan" not in done.out:
        worst[f"predict, {sent[0]}"] = np.array(done.out.split(), float) / right
rig.conclude(
    any(abs(ratios - 1).max() > 0.01 for ratios in worst.values()),
    "; ".join(
        f"{case}: {r.min():.2f} to {r.max():.2f} of the right score" for case, r in worst.items()
    ),
)
