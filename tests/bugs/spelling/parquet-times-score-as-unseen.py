#!/usr/bin/python3
"""A category is learnt from a CSV's times, such as 03:04:05.120000. `predict` of the same rows in
Parquet must score them alike, or refuse them. With --control the times end in .120001."""

import os
import subprocess

import numpy as np
from rig import CONTROL, PYARROW_PYTHON, clicks, end, must, predict, run, said, scratch, write_csv

CONVERT = (
    "import pyarrow.csv as c, pyarrow.parquet as p; p.write_table(c.read_csv('a.csv'), 'a.parquet')"
)
if not os.path.exists(PYARROW_PYTHON):
    end(2, "could not judge: no pyarrow")
rng = np.random.default_rng(1)

with scratch():
    slot = rng.integers(0, 2, 4000)
    times = [f"2026-01-0{2 + i} 03:04:05.12000{int(CONTROL)}" for i in slot]
    write_csv("a.csv", dict(click=clicks(rng, 4.0 * slot - 2), slot=times))
    subprocess.run([PYARROW_PYTHON, "-c", CONVERT], check=True)
    options = ["--format", "csv", "--label", "click", "--categorical", "slot"]
    must("train", *options, "--data", "a.csv", "--out", "m")
    typed = run("predict", "m", "--data", "a.parquet")
    if typed.returncode != 0:
        end(0 if "slot" in typed.stderr else 2, "refused: " + said(typed))
    error = np.abs(np.array(typed.stdout.split(), float) - predict("m", "a.csv")).max()
    end(int(error > 0.01), f"exit 0, and Parquet's scores are up to {error:.2f} off")
