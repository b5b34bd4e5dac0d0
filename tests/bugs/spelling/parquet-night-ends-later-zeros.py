#!/usr/bin/python3
"""One Parquet night makes a model stop filling typed codes with zeros, and so lose what it learnt.

The column zip is under --categorical. The first night has only codes such as 10001, and the second
adds some such as 02134. A typed 2134 now scores as 02134, as the manual says. The third night is
Parquet, with the codes as integers. It exits 0. From then on a typed 2134, in Parquet or Python,
is another feature than the text 02134, and scores without what was learnt.

Kind: wrong answer
--control: the third night holds the codes as strings, with their zeros.
"""

import rig

rig.need_pyarrow()

import numpy as np  # noqa: E402
import pandas as pd  # noqa: E402

LONG, SHORT = 10001 + 491 * np.arange(160), 2134 + 37 * np.arange(20)


def draw(seed, codes, as_text, count=20000):
    chance = np.random.default_rng(seed)
    site, zips = chance.integers(0, 10, count), chance.choice(codes, count)
    odds = -1 + 0.2 * (site - 5) + 1.5 * (zips % 2 * 2 - 1)
    clicks = (chance.random(count) < 1 / (1 + np.exp(-odds))).astype(int)
    zips = [f"{code:05}" if as_text else code for code in zips.tolist()]
    return pd.DataFrame({"click": clicks, "site": [f"s{one}" for one in site], "zip": zips})


def gap():
    return abs(rig.predict("m", "held.csv") - rig.predict("m", "held.parquet"))


def case():
    train = "train --label click --categorical zip:number --out m --init m --data".split()
    draw(1, LONG, True).to_csv("1.csv", index=False)
    draw(2, np.r_[LONG, SHORT], True).to_csv("2.csv", index=False)
    draw(3, np.r_[LONG, SHORT[:5]], rig.CONTROL).to_parquet("3.parquet")
    draw(4, SHORT, True, 1000).to_csv("held.csv", index=False)
    draw(4, SHORT, False, 1000).to_parquet("held.parquet")
    rig.must(*train, "1.csv", "--format", "csv")
    rig.must(*train, "2.csv", "--format", "csv")
    if gap().max() > 0:
        raise rig.CannotJudge("typed codes and texts differed before the third night")
    job = rig.run(*train, "3.parquet")
    scored = rig.run("predict", "m", "--data", "held.parquet")
    for result in (job, scored):
        if result.code == 2 and "zip" in result.err:
            return False, f"refused: {result.last}"
        if result.code != 0:
            raise rig.CannotJudge(rig.said(result))
    errors = gap()
    return errors.max() > 0, (
        f"typed codes scored as their texts; after the third night {(errors > 0).sum()} of 1,000 "
        f"differ, by {errors.mean():.2f} on average"
    )


rig.main(case)
