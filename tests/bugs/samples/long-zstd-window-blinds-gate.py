#!/usr/bin/python3
"""The gate's slices come only from about the first 100 MB of a `zstd --long=30` archive. A night in
which a bot comes later, with a tenth of the rows and no clicks, is published.

Kind: bad night published.
--control: zstd's usual window.
"""

import subprocess

import numpy as np
import rig

ROWS, PADDING = 100_000, "x" * 2000
TRAIN = "train --format csv --label click --ignore url --init m --out m --data".split()


def night(seed, bot_share):
    rng, name = np.random.default_rng(seed), f"{seed}.csv.zst"
    site, ad = rng.integers(0, 20, ROWS), rng.integers(0, 1000, ROWS)
    is_bot = (np.arange(ROWS) > ROWS / 2) & (rng.random(ROWS) < 2 * bot_share)
    clicks, site = rig.clicks(rng, site / 10 - 2.5) * ~is_bot, np.where(is_bot, 20, site)
    command = ["zstd", "-q1", "-o", name, *([] if rig.CONTROL else ["--long=30"])]
    with subprocess.Popen(command, stdin=subprocess.PIPE, text=True) as zstd:
        zstd.stdin.write("click,site,ad,url\n")
        for row in zip(clicks, site, ad, strict=True):
            zstd.stdin.write("{},s{},a{},{}\n".format(*row, PADDING))
    return name


rig.must(*TRAIN, night(1, 0))
bad = rig.run(*TRAIN, night(2, 0.1))
if bad.code != 0 and "slices" not in bad.err:
    rig.give_up(rig.said(bad))
rig.end(bad.code == 0, f"the night exited {bad.code}: {rig.said(bad)}")
