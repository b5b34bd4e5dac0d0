#!/usr/bin/python3
"""A Parquet file has dates of the year 24, as a two-digit year gives them. The model that learnt them as categories
must score that same file. --control has the year 909."""

import datetime
import random

from rig import CONTROL, end, need_pyarrow, run, train

need_pyarrow()
import pyarrow as pa  # noqa: E402
import pyarrow.parquet as pq  # noqa: E402

draw = random.Random(1)
picks = [draw.randrange(8) for _ in range(5000)]
days = [datetime.date(909 if CONTROL else 24, 1, pick + 1) for pick in picks]
clicks = [int(draw.random() < 0.05 + pick / 10) for pick in picks]
pq.write_table(pa.table({"click": clicks, "day": days}), "rows.parquet")
options = ["--format", "parquet", "--label", "click", "--categorical", "day", "--out", "m"]
code, _, last = train("--data", "rows.parquet", *options)
if code != 0:
    end(2, f"could not judge: {last}")
done = run("predict", "m", "--data", "rows.parquet")
scores = len(set(done.stdout.split()))
end(int(scores != 8), f"exit {done.returncode}, {scores} different scores {done.stderr.strip()}")
