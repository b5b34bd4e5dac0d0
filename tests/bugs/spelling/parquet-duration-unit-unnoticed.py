#!/usr/bin/python3
"""The same durations score differently in a Parquet file that keeps them in another unit.

A model is trained on a column of type duration[ms]. The scored file has the same rows as
duration[us]. `predict` exits 0, and takes every value for a thousand times as long. pandas writes
nanoseconds, or microseconds from its release 3, so a change of unit is ordinary.

Kind: wrong answer
--control: the scored file keeps milliseconds.
"""

import rig

rig.need_pyarrow()


def case():
    import numpy as np
    import pyarrow as pa
    import pyarrow.parquet as pq

    rng = np.random.default_rng(13)
    millis = rng.lognormal(9, 1, 40_000).astype(int)
    click = rig.clicks(rng, np.log(millis) - 11)
    dwell = pa.array(millis, pa.duration("ms"))
    pq.write_table(pa.table(dict(click=click, dwell=dwell)), "night.parquet")
    other = dwell.cast(pa.duration("ms" if rig.CONTROL else "us"))
    pq.write_table(pa.table(dict(click=click, dwell=other)), "scored.parquet")
    data = ["--data", "night.parquet", "--format", "parquet", "--label", "click"]
    rig.must("train", *data, "--numeric", "dwell", "--out", "m")
    right = rig.predict("m", "night.parquet")
    scored = rig.run("predict", "m", "--data", "scored.parquet")
    if scored.code != 0:
        return rig.CONTROL or "dwell" not in scored.err, f"refused: {scored.last}"
    error = np.abs(np.array(scored.out.split(), float) - right).mean()
    return error > 0.005, f"exit 0; scores whose mean is {right.mean():.3f} are off by {error:.3f}"


rig.main(case)
