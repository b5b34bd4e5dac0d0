#!/usr/bin/python3
"""A clicked line is torn off just after its last comma, so its weight is empty. It must refuse the
night unless --max-weight keeps the loss within --max-damaged.
--control: the line is no click, so it needs no option.
"""

import numpy as np
import rig

rng = np.random.default_rng(1)
ads, weights = rng.integers(0, 50, 20_000), rng.integers(1, 20, 20_000)
labels = (rng.random(len(ads)) < 0.02 + ads / 500).astype(int)
rows = [[label, f"ad{ad}", n] for label, ad, n in zip(labels, ads, weights, strict=True)]
rows[5000] = [int(not rig.CONTROL), "ad7", ""]
rig.write_rows("night.csv", ["click", "ad", "n"], rows)
TRAIN = "train --data night.csv --format csv --label click --weight n --max-damaged 0.01".split()

bare = rig.run(*TRAIN, "--out=bare")
if rig.CONTROL or bare.code == 0:
    rig.end((bare.code == 0) != rig.CONTROL, f"exit {bare.code}: {rig.said(bare)}")
heavy = rig.run(*TRAIN, "--out=heavy", "--max-weight=40000")
light = rig.run(*TRAIN, "--out=light", "--max-weight=20")
is_refused = ["lost-clicks" in job.err and "--max-weight" in job.err for job in (bare, heavy)]
codes = [job.code for job in (bare, heavy, light)]
rig.end(codes != [2, 2, 0] or not all(is_refused), f"exits without a bound, loose, tight: {codes}")
