#!/usr/bin/python3
"""Polars stores an Int128 in Parquet as 16 plain bytes, and writes its digits to CSV. A model of the
Parquet file scores every row of the CSV file as unseen.

Kind: wrong answer
--control: the ids are Int64.
"""

import rig

WRITER = f"""
import polars
frame = polars.read_csv("a.csv", schema_overrides=dict(ad=polars.Int{64 if rig.CONTROL else 128}))
frame.write_parquet("a.parquet")
"""

rig.write_rows("a.csv", ["click", "ad"], ((n % 20 < n % 19, 10**12 + n % 20) for n in range(8000)))
rig.call(f"{rig.ROOT}/.tools/onnx/bin/python", "-c", WRITER)
rig.must(*"train --data a.parquet --label click --categorical ad --out m".split())
scored = rig.run("predict", "m", "--data", "a.csv")
if scored.code == 2 and "'ad'" in scored.last:
    rig.end(rig.CONTROL, f"refused: {scored.last}")
error = abs(rig.predict("m", "a.csv") - rig.predict("m", "a.parquet")).mean()
rig.end(error > 0.01, f"the formats' scores differ by {error:.2f} on average")
