#!/usr/bin/python3
"""pandas' to_csv writes a NumPy array of over 1,000 items as `[1 2 3 ... 7 8 9]`. That passes as a whole list.

Nightjar reads NumPy's form on purpose, and takes this for seven items, one of which is `...`. `train` and
`predict` exit 0, with no damaged line and no note. Users who click 80% score 0.82 with 990 items, and
0.44 with 1,010. The items were lost by pandas, but the file says so plainly.

Kind: wrong answer
--control: NumPy prints every item.
"""

import sys

import numpy as np
import pandas as pd
import rig


def frame(rows, seed):
    """Half of the users have a long history. Each likes the low items or the high ones."""
    rng = np.random.default_rng(seed)
    keen = rng.integers(2, size=rows)
    lengths = np.where(np.arange(rows) % 2, 1010, 990)
    seen = [rng.permutation(1500)[:n] + 1500 * k for k, n in zip(keen, lengths, strict=True)]
    click = (rng.random(rows) < np.where(keen, 0.8, 0.1)).astype(int)
    site = rig.named("s", rng.integers(5, size=rows))
    return pd.DataFrame({"click": click, "site": site, "seen": seen}), keen == 1, lengths > 1000


rig.begin(170)
if rig.CONTROL:
    np.set_printoptions(threshold=sys.maxsize)
frame(6000, 1)[0].to_csv("night.csv", index=False)
held, keen, long = frame(400, 2)
held.to_csv("held.csv", index=False)
job = rig.run("train", "--format", "csv", "--label", "click", "--data", "night.csv", "--out", "m")
if job.code != 0:
    if not rig.CONTROL and "seen" in job.err:
        rig.end(0, f"refused: {rig.said(job)}")
    rig.give_up(rig.said(job))
scored = rig.run("predict", "m", "--data", "held.csv")
if scored.code != 0:
    rig.end(2 * rig.CONTROL, f"refused: {rig.said(scored)}")
scores = np.array(scored.out.split(), float)
short, cut = scores[keen & ~long].mean(), scores[keen & long].mean()
rig.end(
    short - cut > 0.15,
    f"both commands exited 0. Users who click 80% score {short:.2f} with 990 items, and {cut:.2f} with 1,010",
)
