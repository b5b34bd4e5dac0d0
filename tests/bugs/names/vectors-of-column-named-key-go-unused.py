#!/usr/bin/python3
"""WRONG ANSWER. The logs have a category of integers that is named `key`, and `from` gives vectors for its values,
under the column's name as the manual says. The job exits 0, but none of the vectors reaches its value: they are
stored under keys that no row has. With the column named `ad`, the same vectors predict the clicks of ads that
training never saw. Named `key`, all those ads get one score.

It breaks the promise of docs/reference/export.md that a matrix takes raw values under a feature column's name.

--control: the column is named `ad`.
"""

import rig

rig.need_pyarrow()
import numpy as np  # noqa: E402
import pyarrow as pa  # noqa: E402
import pyarrow.parquet as pq  # noqa: E402

rig.begin(100)
rng, name = np.random.default_rng(0), "ad" if rig.CONTROL else "key"
vectors = rng.normal(0, 0.5, (6000, 8)).astype(np.float32)
pq.write_table(pa.table({name: np.arange(6000), "values": list(vectors)}), "vectors.parquet")
ad, site = rng.integers(0, 5000, 200_000), rng.integers(0, 10, 200_000)
click = rig.clicks(rng, 2 * vectors[ad, 0] - 1.5)
rig.write_csv("night.csv", {"click": click, name: ad, "site": rig.named("s", site)})
rig.write(
    "job.toml",
    'model = "deep"\nwidth = 8\n[[matrix]]\nname = "embeddings"\nfrom = "vectors.parquet"\n',
)
options = [
    "--format",
    "csv",
    "--label",
    "click",
    "--categorical",
    name,
    "--layers",
    16,
    "--workers",
    1,
]
result = rig.run("train", "job.toml", "--data", "night.csv", *options, "--out", "m")
if result.code != 0:
    result.code == 2 and not rig.CONTROL or rig.give_up(rig.said(result))
    rig.conclude(False, f"the job was refused: {result.last}")
rig.write_csv("new.csv", {name: np.arange(5000, 6000), "site": ["s1"] * 1000})
scores = rig.predict("m", "new.csv")
rig.conclude(
    len(set(scores)) < 10,
    f"1,000 ads that only the vectors know have {len(set(scores))} different scores, from {scores.min():.3f} "
    f"to {scores.max():.3f}",
)
