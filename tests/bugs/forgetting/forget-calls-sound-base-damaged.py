#!/usr/bin/python3
"""A week after a series has gone from 3 servers to 5, `forget` fails, and calls a sound file damaged.

Kind: FALSE REFUSAL.

A `deep` series has two nights on 3 servers and then eight on 5, with the default --keep. Every version
loads and scores. `nightjar forget` exits 1 with "model part ... is damaged: it holds rows that suit no
matrix", and removes nothing, however often it is run. The file matches its checksum. So a user cannot
be erased until the chain of deltas ends, up to 23 nights after it began.

Promise: docs/reference/forgetting.md says that `forget` removes the values from every kept version and
from the bases of deltas, and fails with 1 only if a kept version is damaged or none is current.
docs/reference/learning.md lets a warm start have another number of servers.

--control: all nights have 3 servers.
"""

import numpy as np
import rig

rig.begin(118)
rng = np.random.default_rng(0)
of_ad = rng.normal(0, 0.6, 200)
options = (
    "--model deep --format csv --label click --init m --out m --workers 1 --accept all".split()
)
for night in range(10):
    count, users = (200_000, 150_000) if night == 0 else (3000, 1500)
    ads = rng.integers(0, 200, count)
    columns = {"user": rig.named("u", rng.integers(0, users, count)), "ad": rig.named("a", ads)}
    columns["slot"] = rig.named("p", rng.integers(0, 5, count))
    rig.write_csv(f"{night}.csv", columns | {"click": rig.clicks(rng, of_ad[ads] - 2)})
    rig.must(
        "train",
        *options,
        f"--data={night}.csv",
        f"--servers={3 if night < 2 or rig.CONTROL else 5}",
    )

rig.write("rows.csv", "user,ad,slot\nu5,a1,p1\nnobody,a1,p1\n")
for version in rig.versions("m"):
    rig.predict(f"m/versions/{version}.json", "rows.csv")
rig.write("deleted.txt", "u5\n")
done = rig.run("forget", "m", "--column", "user", "--values", "deleted.txt")
user, unseen = rig.predict("m", "rows.csv")
rig.conclude(
    done.code != 0 or user != unseen,
    f"all {len(rig.versions('m'))} versions score. forget exited {done.code}, and the user scores "
    f"{user:.4f}, where an unseen one scores {unseen:.4f}. {done.last[-110:]}",
)
