#!/usr/bin/python3
"""The label is the time watched after a click. Half of a night's Parquet files hold it in nanoseconds,
as pandas 2 writes it, and half in microseconds, as pandas 3 does. The predictions must be right in
some one unit, or the job must be refused with the label's name.

--control writes all files in nanoseconds.
"""

import rig

rig.need_pyarrow()

import os  # noqa: E402

import pandas as pd  # noqa: E402
from rig.impression_logs import funnel, outputs  # noqa: E402

rig.begin(110)
log = funnel(4, 48000)
frame = pd.DataFrame(log).drop(columns=["conversion", "value"])
frame["click"] = log["conversion"]
watched = pd.to_timedelta(pd.Series(log["value"]).round(3), unit="s")
os.mkdir("night")
for part, unit in enumerate(["ns", "ns" if rig.CONTROL else "us"]):
    whole = frame.assign(watched=watched.astype(f"timedelta64[{unit}]"))
    whole[part::2].to_parquet(f"night/part-{part}.parquet", index=False)

labels = ["--label", "click", "--label", "watched:given=click:loss=gamma"]
job = rig.run("train", "--data", "night", "--model", "deep", *labels, "--out", "m")
if job.code in (2, 3) and "watched" in job.err and not rig.CONTROL:
    rig.conclude(False, f"refused: {job.last}")
if job.code != 0:
    rig.give_up(rig.said(job))
clicked = log["conversion"] > 0
ratio = outputs("m", log)[clicked, 1].mean() / log["value"][clicked].mean()
rig.conclude(
    all(abs(ratio / ticks - 1) > 0.15 for ticks in (1, 1e3, 1e6, 1e9)),
    f"the job exited 0, and predicts {ratio / 1e9:.2f} of the true time in nanoseconds, or "
    f"{ratio / 1e6:.0f} times that in microseconds",
)
