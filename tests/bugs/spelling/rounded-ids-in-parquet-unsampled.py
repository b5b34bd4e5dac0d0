#!/usr/bin/python3
"""A few long ids, far from the sampled rows, were rounded before they were stored in Parquet. Training and
scoring must refuse them, as they do in text. --control has no long ids."""

import os
import subprocess

from rig import CONTROL, PYARROW_PYTHON, end, run

WRITE = f"""
import numpy as np, pyarrow as pa, pyarrow.parquet as pq
draw = np.random.default_rng(1)
ids = draw.integers(1_000_000, 1_000_500, 300_000)
click = draw.integers(0, 2, len(ids))
def write(name, values):
    pq.write_table(pa.table(dict(click=click, user_id=values, ad=ids * 7919 % 1e7 * 1e3)), name + ".parquet")
write("sound", ids)
for name, kind, long in (
    ("double", float, 1234567890123456789), ("float", "f4", 123456789), ("text", "U20", "1.23457E+11")
):
    values = ids.astype(kind)
    if not {CONTROL}:
        values[123_457] = long
    write(name, values)
"""
if not os.path.exists(PYARROW_PYTHON):
    end(2, "could not judge: no pyarrow")
subprocess.run([PYARROW_PYTHON, "-c", WRITE], check=True)
done = run("train", "--data", "sound.parquet", "--label", "click", "--out", "sound")
if done.returncode != 0:
    end(2, done.stderr)
wrong = []
for name in "double", "float", "text":
    for words in ("train", "--label", "click", "--out", name), ("predict", "sound"):
        done = run(*words, "--data", f"{name}.parquet")
        is_refused = done.returncode != 0 and "lost digits" in done.stderr
        if not (done.returncode == 0 if CONTROL else is_refused):
            wrong.append(f"{words[0]} of {name}: exit {done.returncode}")
end(1 if wrong else 0, "; ".join(wrong) or "all were judged rightly")
