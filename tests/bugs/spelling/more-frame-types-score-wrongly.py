#!/usr/bin/python3
"""Trains on a Parquet file, and scores pandas.read_parquet of the same file."""

import os
import sys

from rig import CONTROL, PYARROW_PYTHON, end, must, scratch

try:
    import pandas
    import pyarrow as pa
    import pyarrow.parquet
except ImportError:
    other = PYARROW_PYTHON
    if sys.executable == other or not os.path.exists(other):
        end(2, "could not judge: pandas and pyarrow are needed")
    os.execv(other, [other, *sys.argv])
import datetime
import decimal
import uuid

import numpy as np

import nightjar as library

ids = [2**60 + 977 * i for i in range(9)]
uuids = [uuid.UUID(int=2**100 * (i + 1)) for i in range(10)]
CASES = {  # The ten values, their harmless twins, and options.
    "decimal(38,9)": (
        pa.array(map(decimal.Decimal, range(10)), pa.decimal128(38, 9)),
        pa.array(range(10)),
        [],
    ),
    "64-bit ids with a null": (pa.array(ids + [None]), pa.array(ids + [1]), []),
    "uuid": (
        pa.array([u.bytes for u in uuids], pa.binary(16)).cast(pa.uuid()),
        pa.array(map(str, uuids)),
        [],
    ),
    "time in ms": (
        pa.array([datetime.time(i, 5, 0, 250000) for i in range(10)]),
        pa.array([datetime.time(i, 5) for i in range(10)]),
        [],
    ),
    "boolean category": (
        pa.array([i > 4 for i in range(10)]),
        pa.array([int(i > 4) for i in range(10)]),
        ["--categorical", "x"],
    ),
}
with scratch():
    random = np.random.default_rng(0)
    choice = random.integers(0, 10, 6000)
    click = (random.random(6000) < 0.1 + choice / 14).astype(int)
    wrong = []
    for number, (name, (values, twins, options)) in enumerate(CASES.items()):
        column = (twins if CONTROL else values).take(choice)
        pyarrow.parquet.write_table(pa.table({"click": click, "x": column}), f"{number}.parquet")
        must(
            "train",
            "--data",
            f"{number}.parquet",
            "--label",
            "click",
            "--out",
            f"m{number}",
            *options,
        )
        wanted = np.array(
            must("predict", f"m{number}", "--data", f"{number}.parquet").out.split(), "f"
        )
        try:
            got = library.load(f"m{number}").predict(pandas.read_parquet(f"{number}.parquet"))
        except (library.Error, TypeError):
            continue
        if (got != wanted).any():
            wrong.append(
                f"{name}: {(got != wanted).mean():.0%} by up to {abs(got - wanted).max():.2f}"
            )
    end(1 if wrong else 0, "scores that differ from the file's: " + ("; ".join(wrong) or "none"))
