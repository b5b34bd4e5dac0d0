#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""WRONG ANSWER. A label that Parquet holds as a duration is read as bare ticks, in each file's unit.

The label is the time watched after a click. Half of a night's files hold it in nanoseconds, as
pandas 2 writes it, and half in microseconds, as pandas 3 does. The durations are alike in both. The
job exits 0 without a warning, and its mean prediction is right in neither unit: about half of the
truth in nanoseconds, or 500 times the truth in microseconds. As a feature, that column is converted.

It breaks I8 and D9: a duration is "converted to the unit of the series' first durations"
(docs/reference/parquet.md), and a prediction is a mean on the label's own scale.

The cause is FindCsvColumns in src/data/input/schema/find_columns.cc, which sets duration_ticks
only for features, and skips the labels before it compares the files' types. The labels' text
columns, from AddTextColumn, have no unit, so their integers are taken as they stand.

I would keep a unit in pb::Output and convert to it, or refuse labels whose units differ.

The script accepts predictions in any one unit, or a refusal that names the label.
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
