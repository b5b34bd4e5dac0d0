#!/usr/bin/python3
"""The machine that runs `train` has this release, and the agents have the one before. A `deep` job with
two labels must be refused, with the agents' names. The old workers used to pass over the job's unknown
fields, and corrupted their heaps.

See rig/previous_release.py for those agents. --control: the agents are of this release.
"""

import numpy as np
import rig
from rig.previous_release import judge_refusal, old_cluster

rng = np.random.default_rng(0)
site = rng.integers(0, 20, 20_000)
click = rig.clicks(rng, site / 10 - 2)
rig.write_csv(
    "night.csv",
    dict(click=click, buy=click * rig.clicks(rng, site / 10 - 1), site=rig.named("s", site)),
)
words = "train --format csv --model deep --label click --label buy:given=click --data night.csv --out m".split()
cluster, names = old_cluster()
result = rig.run(*words, *cluster)
judge_refusal(result, names)
crashes = [line for line in result.err.splitlines() if "ended by signal" in line]
rig.conclude(
    crashes,
    f"the job exited {result.code} after {len(crashes)} lines about crashes: {(crashes or [''])[0]}",
)
