#!/usr/bin/python3
"""The gate refuses a Parquet night whose lists hold the same codes as before, but as integers.

The first night is CSV, with lists of zero-padded codes such as ['00003', '00140']. The second is
Parquet, with [3, 140]. Training and scoring fill in the zeros, so the night has no new feature.
But the gate says that "the usual values of 'zips' are gone", and train exits 2. A plain column of
such codes passes, and with --accept unseen the model gains no weight.

Kind: false refusal
--control: the second night holds the codes as strings, with their zeros.
"""

import rig

rig.need_pyarrow()

import numpy as np  # noqa: E402
import pandas as pd  # noqa: E402


def draw(seed, as_text):
    chance = np.random.default_rng(seed)
    site, items = chance.integers(0, 10, 20000), chance.integers(0, 60, (20000, 2))
    odds = -1 + 0.2 * (site - 5) + 0.7 * (items % 2 * 2 - 1).sum(1)
    clicks = (chance.random(20000) < 1 / (1 + np.exp(-odds))).astype(int)
    codes = (items * 137 + 3).tolist()
    lists = [[f"{code:05}" if as_text else code for code in row] for row in codes]
    return pd.DataFrame({"click": clicks, "site": [f"s{one}" for one in site], "zips": lists})


def case():
    train = "train --label click --out m --init m --data".split()
    draw(1, True).to_csv("1.csv", index=False)
    draw(2, rig.CONTROL).to_parquet("2.parquet")
    rig.must(*train, "1.csv", "--format", "csv")
    job = rig.run(*train, "2.parquet")
    if job.code != 0 and "unseen" not in job.err:
        raise rig.CannotJudge(rig.said(job))
    return job.code != 0, f"exit {job.code}: {' '.join(job.err.split())[:160]}"


rig.main(case)
