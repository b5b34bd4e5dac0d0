#!/usr/bin/python3
"""Each row's id is its time and a counter, as in 2024-03-04T07:00:12Z-0003. The counter was taken for a
zone, so the night was refused for `copies`. It must be trained.

--control: an underscore joins the time and the counter.
"""

import collections

import rig
from rig.impression_logs import impressions

log, seen, ids = impressions(4, range(24), 2000), collections.Counter(), []
for time in log["ts"]:
    ids.append(f"{time.replace(' ', 'T')}Z{'_' if rig.CONTROL else '-'}{seen[time]:04}")
    seen[time] += 1
assert len(set(ids)) == len(ids)
rig.write_csv("night.csv", log | {"request": ids})
options = ["--format=csv", "--label=click", "--id=request", "--ignore=request", "--workers=1"]
result = rig.run("train", "--data=night.csv", "--init=m", "--out=m", *options)
rig.end(
    result.code != 0,
    f"a night of {len(ids)} different ids exited {result.code}: {rig.said(result)}",
)
