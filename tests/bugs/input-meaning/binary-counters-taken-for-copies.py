#!/usr/bin/python3
"""Each row's --id is a counter in eight big-endian bytes. Those that end in the byte of a space lost
it as padding, so the night was refused for `copies`. It must be trained, and then be known again.

--control: the counters are integers.
"""

import rig

rig.need_pyarrow()

import pandas as pd  # noqa: E402
from rig.impression_logs import impressions, rows_of_series  # noqa: E402

rig.begin(100)
frame = pd.DataFrame(impressions(4, range(24), 400))
frame["request"] = [n if rig.CONTROL else n.to_bytes(8, "big") for n in range(len(frame))]
frame.to_parquet("night.parquet")
frame[::-1].to_parquet("again.parquet", index=False)
options = "--label click --id request --ignore request --init m --out m".split()
for name in "night.parquet", "again.parquet":
    if (job := rig.run("train", "--data", name, *options)).code != 0:
        rig.conclude(True, f"{name} exited {job.code}: {job.last}")
rig.conclude(rows_of_series("m") != len(frame), f"the series has {rows_of_series('m')} rows")
