#!/usr/bin/python3
"""SECURITY. A series' Parquet logs name users by UUIDs in 16 bytes, as Spark and MySQL store them. `forget` is
given those UUIDs in their usual text, since a file of lines cannot hold bytes such as a newline. It removes
nothing and exits 0, and the users keep their embeddings in every version. The only sign is a line on standard
output that they "may be too rare, forgotten already, or spelt otherwise". A script that checks the exit code takes
the users for forgotten.

That broke the promise of docs/reference/forgetting.md that the values then score as if the model had never seen
them.

--control: the logs have the UUIDs as text.
"""

import rig

rig.need_pyarrow()
import uuid  # noqa: E402

import numpy as np  # noqa: E402
import pyarrow as pa  # noqa: E402
import pyarrow.parquet as pq  # noqa: E402

rig.begin(100)
rng = np.random.default_rng(0)
ids = [uuid.UUID(bytes=rng.bytes(16), version=4) for _ in range(320)]
gone, unseen = ids[:20], ids[300:]


def column(users):
    return (
        pa.array(map(str, users))
        if rig.CONTROL
        else pa.array([u.bytes for u in users], pa.binary(16))
    )


def score(users):
    pq.write_table(pa.table({"user": column(users), "site": ["s1"] * len(users)}), "asked.parquet")
    return rig.predict("m", "asked.parquet").mean()


user, site = rng.integers(0, 300, 40_000), rng.integers(0, 10, 40_000)
click = rig.clicks(rng, np.where(user < 20, 1, -2) + site / 10)
rows = {"click": click, "user": column([ids[n] for n in user]), "site": rig.named("s", site)}
pq.write_table(pa.table(rows), "logs.parquet")
rig.must(
    "train",
    *"--data logs.parquet --label click --model deep --layers 8 --workers 1 --out m".split(),
)
before = score(gone)
rig.write("gone.txt", "".join(f"{user}\n" for user in gone))
result = rig.run("forget", "m", "--column", "user", "--values", "gone.txt")
after, stranger = score(gone), score(unseen)
rig.conclude(
    result.code == 0 and after > 1.2 * stranger,
    f"forget exited {result.code}; the 20 users scored {before:.3f} and now {after:.3f}, and unseen ones {stranger:.3f}",
)
