#!/usr/bin/python3
"""Polars writes a small float to CSV as 1e-7, and a typed value is spelt 1e-07. Under --categorical,
a model of the Parquet file scores that value of the CSV file as unseen.

Kind: wrong answer
--control: the CSV file has 1e-07, as pandas writes it.
"""

import numpy as np
import rig

rig.need_pyarrow()

import pyarrow  # noqa: E402
import pyarrow.parquet  # noqa: E402

rng = np.random.default_rng(1)
bid = rng.choice([1e-7, *np.arange(9) + 0.5], 20_000)
click = rig.clicks(rng, np.where(bid == 1e-7, 0, -2))
pyarrow.parquet.write_table(pyarrow.table(dict(click=click, bid=bid)), "a.parquet")
texts = np.where(bid == 1e-7, "1e-07" if rig.CONTROL else "1e-7", bid.astype(str))
rig.write_csv("a.csv", dict(click=click, bid=texts))
rig.must(*"train --data a.parquet --label click --categorical bid --out m".split())
scored = rig.run("predict", "m", "--data", "a.csv")
if scored.code == 2 and "'bid'" in scored.last:
    rig.end(rig.CONTROL, f"refused: {scored.last}")
error = abs(rig.predict("m", "a.csv") - rig.predict("m", "a.parquet")).max()
rig.end(error > 0.01, f"the formats' scores differ by up to {error:.2f}")
