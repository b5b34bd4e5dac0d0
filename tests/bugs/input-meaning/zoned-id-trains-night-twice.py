#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""WRONG ANSWER. With a time among the columns of --id, a whole night is trained twice after a move
from CSV to Parquet, unless its times are in UTC.

One pandas frame, whose times are in the zone Europe/Berlin, is written with to_csv and trained. The
same frame is then written with to_parquet and trained into the same series. That job exits 0 and
publishes a second version with all rows again. Without --id the repeat is found, and the model is
left unchanged, so the option that should make a repeat certain hides this one.

It breaks V10 to V12: a night that the model holds is not trained again, whatever its format, and
ids are equal across a time's spelling, so that they survive "a move to Parquet". "A whole repeated
file or night is always found" (docs/reference/versions.md).

The cause is ShortestTime in src/data/input/encode/row_id.cc. It drops only the spellings of UTC.
The text has 2024-03-04 01:00:00.5+01:00, while Parquet's typed value is spelt in UTC, so no id
agrees. With --id, the rows' features are no longer compared either.

I would parse a time's offset in HashIdValue, and hash the instant.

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
