#!/usr/bin/python3
"""An archive of `zstd --long=30` is sampled only in its first 256 MiB of text.

A week in order has a price from Saturday on. The sample misses that, and all of the weekend. So the
price becomes a category, and Saturday and Sunday score as Friday does.

Kind: wrong answer.
--control: zstd's usual window.
"""

import subprocess

import numpy as np
import rig

rig.allow_commands(170)
ROWS, PADDING = 210_000, "x" * 2000
rng = np.random.default_rng(1)
hours = np.sort(rng.uniform(0, 7 * 24, ROWS))
margins = np.where(hours >= 5 * 24, -1.0, -1.5)
prices = np.where(hours >= 5 * 24, rng.uniform(1, 9, ROWS).round(2).astype(str), "")
columns = dict(click=rig.clicks(rng, margins), time=rig.as_times(hours), price=prices)
rig.write_csv("scored.csv", columns)
command = ["zstd", "-q1", "-o", "week.csv.zst", *([] if rig.CONTROL else ["--long=30"])]
with subprocess.Popen(command, stdin=subprocess.PIPE, text=True) as zstd, open("scored.csv") as f:
    zstd.stdin.write("url," + next(f))
    zstd.stdin.writelines(f"{PADDING},{line}" for line in f)
options = "--data week.csv.zst --format csv --label click --ignore url --out m".split()
rig.must("train", *options)
encodings = rig.report("m")["model"]["job"]["input"]["encodings"]
types = [own.get("type", "CATEGORY") for own in encodings]
unseen = encodings[-1].get("unseen_weekdays", 0)
rig.end(types != ["HOUR", "NUMBER", "WEEKDAY"] or unseen != 0, f"{types}, unseen days {unseen:07b}")
