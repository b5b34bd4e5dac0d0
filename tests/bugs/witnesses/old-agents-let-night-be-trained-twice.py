#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""WRONG ANSWER. An upgrade is half done: the machine that runs `train` has this release, and the agents still have
the one before. `train --id` runs the night on them without a word, and exits 0. Later, with this release alone, a
copy of that night's file is trained again and published, where it should leave the model unchanged.

It breaks the promise of docs/reference/versions.md that each night is trained once, and that with --id rows are the
same exactly if their ids are. The changelog asks for all machines to be upgraded, but docs/reference/errors.md leads
one to expect that a command finds no agents of another release, and nothing checks it.

The cause is that kRecordVersion (src/cluster/store/records.h) is 2 in both releases, and an agent's offer names no
release. The old workers pass over the job's unknown fields, so they fingerprint whole rows, while the model's list
of inputs says that it has the night's ids.

The cure to try is to put the release in each agent's offer and in the job's record, and to refuse a job, and a
launch, where they differ.

NIGHTJAR_PREVIOUS must name the program of commit a77cfe63. --control: the agents are of this release. Needs etcd.
"""

import shutil

import numpy as np
import rig
from rig.previous_release import old_cluster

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
first = rig.run(*train, "night0.csv", *old_cluster())
if first.code != 0:
    rig.conclude(rig.CONTROL or rig.report("m"), f"the job exited {first.code}: {first.last}")
rig.must(*train, "night1.csv")
shutil.copy("night0.csv", "again.csv")
again = rig.run(*train, "again.csv")
rows = int(rig.report("m")["model"]["job"]["series"]["rows"])
rig.conclude(
    rows > 40_000, f"the copy's job exited {again.code}, and the model has {rows} rows of 40000"
)
