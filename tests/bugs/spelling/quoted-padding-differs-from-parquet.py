#!/usr/bin/python3
"""One table with a padded CHAR(n) column, saved by pyarrow as Parquet and as CSV."""

import random

from rig import CONTROL, end, need_pyarrow, run, train

need_pyarrow()
import pyarrow  # noqa: E402
import pyarrow.csv  # noqa: E402
import pyarrow.parquet  # noqa: E402

random.seed(1)


def table(count):
    sites = [random.randrange(20) for _ in range(count)]
    return pyarrow.table(
        {
            "click": [int(random.random() < 0.02 + site / 30) for site in sites],
            "site": [f"s{site}".ljust(0 if CONTROL else 8) for site in sites],
        }
    )


pyarrow.parquet.write_table(table(40000), "train.parquet")
test = table(10000)
pyarrow.parquet.write_table(test, "test.parquet")
pyarrow.csv.write_csv(test, "test.csv")  # It quotes every string.
code, _, message = train("--data", "train.parquet", "--label", "click", "--out", "m")
if code != 0:
    end(2, message)
stored, text = (run("predict", "m", "--data", path) for path in ("test.parquet", "test.csv"))
if text.returncode != 0:
    end(0 if text.returncode == 2 and not CONTROL else 2, text.stderr.strip())
differing = sum(a != b for a, b in zip(stored.stdout.split(), text.stdout.split(), strict=False))
losses = [run("eval", "m", "--data", path).stdout.strip() for path in ("test.parquet", "test.csv")]
end(
    1 if differing else 0,
    f"{differing} of 10000 scores differ; Parquet: {losses[0]}; CSV: {losses[1]}",
)
