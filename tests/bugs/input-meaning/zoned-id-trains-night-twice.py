#!/usr/bin/python3
"""One pandas frame, whose times have fractions and are in the zone Europe/Berlin, is written with to_csv
and trained with the time in --id. The same frame is then written with to_parquet. The series must not
hold its rows twice.

--control has the frame's times in UTC.
"""

import rig

rig.need_pyarrow()

import numpy as np  # noqa: E402
import pandas as pd  # noqa: E402
from rig.impression_logs import impressions, rows_of_series  # noqa: E402

rig.begin(110)
frame = pd.DataFrame(impressions(4, range(24), 1000)).drop(columns="request")
fractions = pd.to_timedelta(np.random.default_rng(1).integers(10**6, size=len(frame)), unit="us")
times = (pd.to_datetime(frame["ts"]) + fractions).dt.tz_localize("UTC")
frame["ts"] = times.dt.tz_convert("UTC" if rig.CONTROL else "Europe/Berlin")
frame.to_csv("night.csv", index=False)
frame.to_parquet("night.parquet", index=False)

train = [
    "train",
    "--format",
    "csv",
    "--label",
    "click",
    "--id",
    "user,ts",
    "--init",
    "m",
    "--out",
    "m",
]
rig.must(*train, "--data", "night.csv")
again = rig.run(*train, "--data", "night.parquet")
rows = rows_of_series("m")
rig.conclude(
    rows > len(frame),
    f"the same night as Parquet exited {again.code}, and the series has trained {rows} rows of "
    f"{len(frame)}",
)
