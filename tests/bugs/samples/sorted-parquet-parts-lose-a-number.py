#!/usr/bin/python3
"""A number is not learnt if each of a night's Parquet files is sorted by it.

The night is 79 local files of 25,000 rows, each sorted by `latitude`, as Spark's sortWithinPartitions and
a table's sort order write them. Default settings, no fault, exit 0. Nearly all of the sample's places fall
on a file's first rows, so it holds only the smallest latitudes. The buckets are cut from those, and nearly
every row lands in one. The held-out loss is 3% above that of the same files as CSV, and 4% above unsorted ones.
`train` also reports three times the night's click rate. Sorted by a long-tailed count, that column is taken for a
category. That cost `lr` 4.5%, and `deep` 9.5% on one file of 73 row groups.

Kind: wrong answer.
--control: the files are not sorted.
"""

import os

import rig

rig.need_pyarrow()
import numpy as np  # noqa: E402
import pyarrow as pa  # noqa: E402
import pyarrow.csv  # noqa: E402
import pyarrow.parquet  # noqa: E402

FILES, FILE_ROWS, NEW_ROWS = 79, 25_000, 100_000
size = FILES * FILE_ROWS + NEW_ROWS
rng = np.random.default_rng(1)
north = rng.normal(size=size)
columns, margins = {"latitude": np.round(48 + north, 4)}, -3 - 0.6 * north
for number, values in enumerate([5, 20, 30, 100, 1000] * 3):
    drawn = (values ** rng.random(size)).astype(int)
    margins += rng.normal(0, 0.25, values)[drawn]
    columns[f"c{number}"] = pa.array(rig.named("v", range(values))).take(drawn)
table = pa.table(columns | {"click": rig.clicks(rng, margins)})

losses, summaries = {}, {}
for kind, write in ("csv", pa.csv.write_csv), ("parquet", pa.parquet.write_table):
    os.mkdir(kind)
    for number in range(FILES):
        part = table.slice(number * FILE_ROWS, FILE_ROWS)
        write(part if rig.CONTROL else part.sort_by("latitude"), f"{kind}/part-{number:05}.{kind}")
    write(table.slice(FILES * FILE_ROWS), f"new.{kind}")
    options = ["--format", kind, "--label", "click", "--out", f"{kind}-model"]
    result = rig.must("train", "--data", kind, "--eval", f"new.{kind}", *options)
    losses[kind] = rig.report(f"{kind}-model")["eval"]["logloss"]
    summaries[kind] = [line.split(", ")[-1] for line in result.err.splitlines() if "Input:" in line]
excess = losses["parquet"] / losses["csv"] - 1
rig.end(
    excess > 0.015,
    f"held-out loss {losses['parquet']:.4f} from Parquet and {losses['csv']:.4f} from CSV "
    f"({excess:+.1%}); train said {summaries}",
)
