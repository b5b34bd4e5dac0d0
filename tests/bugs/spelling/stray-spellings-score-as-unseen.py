#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""A model has learnt UUIDs in lower case. Five rows of a large scored file have theirs in capitals, and
score as unseen with exit code 0. Such a file is judged only by its sample, and by a fifth of that.

`encode` has no check at all for a custom worker's model, whose weights only that worker can find.

--control: the file has only ten rows, and is refused.
"""

import uuid

import numpy as np
import rig

rig.begin(100)
rng = np.random.default_rng(0)
users = np.array([str(uuid.uuid5(uuid.NAMESPACE_OID, str(number))) for number in range(40)])
picks = rng.integers(0, 40, 10_000)
rig.write_csv("night.csv", {"click": rig.clicks(rng, picks % 2 * 3.0 - 2.5), "user": users[picks]})
rig.must("train", *"--data night.csv --format csv --label click --out m".split())
strays = [user.upper() for user in users[:5]]
rig.write_csv("scored.csv", {"user": [*strays, *users[:5], *([] if rig.CONTROL else users[picks])]})
done = rig.run("predict", "m", "--data", "scored.csv")
scores = done.out.split()
rig.conclude(done.code == 0 and scores[:5] != scores[5:10], f"exit {done.code}: {scores[:10]}")
