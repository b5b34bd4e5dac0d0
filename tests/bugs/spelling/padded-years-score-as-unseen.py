#!/usr/bin/python3
"""A category is learnt from Parquet dates of the year 909. The same table as CSV, which has 0909-01-01, must get
the same scores. --control has the year 1909."""

import datetime
import random

from rig import CONTROL, end, need_pyarrow, run, train, write_rows

need_pyarrow()
import pyarrow as pa  # noqa: E402
import pyarrow.parquet as pq  # noqa: E402

draw = random.Random(1)
picks = [draw.randrange(8) for _ in range(5000)]
days = [datetime.date(1909 if CONTROL else 909, 1, pick + 1) for pick in picks]
clicks = [int(draw.random() < 0.05 + pick / 10) for pick in picks]
pq.write_table(pa.table({"click": clicks, "day": days}), "rows.parquet")
write_rows("rows.csv", ["click", "day"], zip(clicks, map(str, days), strict=True))
options = ["--format", "parquet", "--label", "click", "--categorical", "day", "--out", "m"]
code, _, last = train("--data", "rows.parquet", *options)
if code != 0:
    end(2, f"could not judge: {last}")
typed, text = (
    run("predict", "m", "--data", name).stdout.split() for name in ("rows.parquet", "rows.csv")
)
if len(set(typed)) != 8:
    end(2, f"could not judge: Parquet gives {len(set(typed))} different scores")
end(int(text != typed), f"CSV gives {len(set(text))} different scores, and Parquet 8")
