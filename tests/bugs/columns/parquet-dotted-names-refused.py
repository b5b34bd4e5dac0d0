#!/usr/bin/python3
"""One Parquet file with a text `site.id` and an integer `user.id` is refused."""

import random

from rig import CONTROL, end, need_pyarrow, train

need_pyarrow()
import pyarrow  # noqa: E402
import pyarrow.parquet  # noqa: E402

random.seed(1)
mark = "_" if CONTROL else "."
pyarrow.parquet.write_table(
    pyarrow.table(
        {
            "click": [random.randrange(2) for _ in range(4000)],
            f"site{mark}id": [f"s{random.randrange(30)}" for _ in range(4000)],
            f"user{mark}id": [random.randrange(300) for _ in range(4000)],
        }
    ),
    "bids.parquet",
)
code, report, message = train("--data", "bids.parquet", "--label", "click", "--out", "a")
other, _, _ = train(
    "--data", "bids.parquet", "--label", "click", "--out", "b", "--ignore", f"user{mark}id"
)
if code == 0 and other == 0:
    end(0, f"{report['rows_trained']} rows trained")
end(
    1 if "Give it one type" in message or other == 2 else 2,
    f"exit {code}, and {other} with the integer column ignored: {message}",
)
