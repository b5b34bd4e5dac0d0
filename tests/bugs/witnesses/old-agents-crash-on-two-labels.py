#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""CRASH. An upgrade is half done: the machine that runs `train` has this release, and the agents still have the one
before. A `deep` job with two labels is accepted. The old workers corrupt their heaps and abort, some after they have
pushed steps, and the job fails with the words of malloc and no hint of the releases.

It breaks the promise of docs/reference/errors.md that an error names its remedy. That page leads one to expect that a
command finds no agents of another release.

The cause is that kRecordVersion (src/cluster/store/records.h) is 2 in both releases, and an agent's offer names no
release. The old workers pass over the job's unknown fields, and so take the network for one of a single output.

The cure to try is to put the release in each agent's offer and in the job's record, and to refuse a job, and a
launch, where they differ.

NIGHTJAR_PREVIOUS must name the program of commit a77cfe63. --control: the agents are of this release. Needs etcd.
"""

import numpy as np
import rig
from rig.previous_release import old_cluster

rng = np.random.default_rng(0)
site = rng.integers(0, 20, 20_000)
click = rig.clicks(rng, site / 10 - 2)
rig.write_csv(
    "night.csv",
    dict(click=click, buy=click * rig.clicks(rng, site / 10 - 1), site=rig.named("s", site)),
)
words = "train --format csv --model deep --label click --label buy:given=click --data night.csv --out m".split()
result = rig.run(*words, *old_cluster())
crashes = [line for line in result.err.splitlines() if "ended by signal" in line]
rig.conclude(
    crashes,
    f"the job exited {result.code} after {len(crashes)} lines about crashes: {(crashes or [''])[0]}",
)
