#!/usr/bin/python3
"""A sound Parquet file with DELTA_BYTE_ARRAY strings. --control writes them PLAIN."""

import os
import subprocess

from rig import CONTROL, PYARROW_PYTHON, end, run, scratch

WRITER = """
import sys, numpy as np, pyarrow as pa, pyarrow.parquet as pq
random, n = np.random.default_rng(1), 300_000
agent = "Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/%d.0.0.0"
table = pa.table(dict(agent=[agent % (120 + i // 100_000) for i in range(n)],
                      site=random.integers(0, 50, n), click=random.random(n) < 0.1))
pq.write_table(table, "rows.parquet", use_dictionary=False, column_encoding={"agent": sys.argv[1]})
assert pq.read_table("rows.parquet") == table
"""
if not os.path.exists(PYARROW_PYTHON):
    end(2, "could not judge: no pyarrow")
with scratch():
    subprocess.run(
        [PYARROW_PYTHON, "-c", WRITER, "PLAIN" if CONTROL else "DELTA_BYTE_ARRAY"], check=True
    )
    result = run("train", "--data", "rows.parquet", "--label", "click", "--out", "m")
    if result.code == 0:
        end(0, "trained")
    end(1 if "corrupt" in result.err else 2, f"exit {result.code}: {result.last}")
