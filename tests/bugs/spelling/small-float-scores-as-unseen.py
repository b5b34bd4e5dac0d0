#!/usr/bin/python3
"""Polars writes the float 1e-05 to CSV as 0.00001.

Under --categorical, a model of the Parquet file scores that value of the CSV file as unseen, with
exit 0. Padding the exponent, which would mend short-exponent-differs-from-typed.py, does not mend it.

Kind: wrong answer
--control: the CSV file has 1e-05.
"""

import numpy as np
import rig

rig.need_pyarrow()

import pyarrow  # noqa: E402
import pyarrow.parquet  # noqa: E402


def case():
    rng = np.random.default_rng(2)
    values = rng.choice([1e-05, *np.arange(9) + 0.25], 20_000)
    click = rig.clicks(rng, np.where(values == 1e-05, 0, -2))
    pyarrow.parquet.write_table(pyarrow.table(dict(click=click, bid=values)), "a.parquet")
    texts = np.where(values == 1e-05, "1e-05" if rig.CONTROL else "0.00001", values.astype(str))
    rig.write_csv("a.csv", dict(click=click, bid=texts))
    rig.must(*"train --data a.parquet --label click --categorical bid --out m".split())
    scored = rig.run("predict", "m", "--data", "a.csv")
    if scored.code == 2 and "'bid'" in scored.last:
        return rig.CONTROL, f"refused: {scored.last}"
    error = abs(rig.predict("m", "a.csv") - rig.predict("m", "a.parquet")).max()
    return error > 0.01, f"the formats' scores differ by up to {error:.2f}"


rig.main(case)
