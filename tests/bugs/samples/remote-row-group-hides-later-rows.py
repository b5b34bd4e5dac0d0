#!/usr/bin/python3
"""A remote Parquet file of one row group is sampled only in its first million rows or so,
and at its very end.

A week in order has a price on Saturday. The sample misses that, so the price becomes a category, and
prices that training did not have score as unseen.

Kind: wrong answer.
--control: the file has twenty row groups.
"""

import numpy as np
import rig

rig.need_pyarrow()

import pyarrow  # noqa: E402
import pyarrow.parquet  # noqa: E402

ROWS = 1_700_000  # Sampling counts 256 bytes for a row of 32 columns.
rng, web = np.random.default_rng(1), rig.Nginx()
hours = np.sort(rng.uniform(0, 7 * 24, ROWS))
saturday = hours // 24 == 5
columns = dict(
    click=rig.clicks(rng, np.where(saturday, -1.0, -1.5)),
    site=rng.integers(0, 20, ROWS),
    price=pyarrow.array(rng.uniform(1, 9, ROWS).round(2), mask=~saturday),
)
columns |= {f"unused{number}": np.zeros(ROWS, np.int8) for number in range(29)}
pyarrow.parquet.write_table(
    pyarrow.table(columns),
    f"{web.files}/week.parquet",
    row_group_size=ROWS // 20 if rig.CONTROL else ROWS,
    compression="zstd",
)
rig.must(
    *f"train --data {web.url}/week.parquet --label click --features price,site --out m".split()
)
encodings = rig.report("m")["model"]["job"]["input"]["encodings"]
types = [own.get("type", "CATEGORY") for own in encodings]
rig.end("NUMBER" not in types, f"the columns are {types}")
