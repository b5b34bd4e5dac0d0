#!/usr/bin/python3
"""The machine that runs `train` has this release, and the agents have the one before. `train --id` must
be refused, with the agents' names. The old workers used to pass over --id, so that a copy of the night
was later trained again.

See rig/previous_release.py for those agents. --control: the agents are of this release.
"""

import shutil

import numpy as np
import rig
from rig.previous_release import judge_refusal, old_cluster

rng = np.random.default_rng(0)
for night in range(2):
    site, request = rng.integers(0, 20, 20_000), np.arange(20_000) + 20_000 * night
    columns = dict(
        click=rig.clicks(rng, site / 10 - 2),
        site=rig.named("s", site),
        request=rig.named("r", request),
    )
    rig.write_csv(f"night{night}.csv", columns)
train = (
    "train --format csv --label click --id request --ignore request --init m --out m --data".split()
)
cluster, names = old_cluster()
first = rig.run(*train, "night0.csv", *cluster)
judge_refusal(first, names)
if first.code != 0:
    rig.conclude(True, f"the job exited {first.code}: {first.last}")
rig.must(*train, "night1.csv")
shutil.copy("night0.csv", "again.csv")
again = rig.run(*train, "again.csv")
rows = int(rig.report("m")["model"]["job"]["series"]["rows"])
rig.conclude(
    rows > 40_000, f"the copy's job exited {again.code}, and the model has {rows} rows of 40000"
)
