#!/usr/bin/python3
"""A site and an app each log a row a day for their active users, with columns of their own. The label, such as being
a subscriber, seldom changes. The second night is new, but is refused as a repeat.

--control: both files have all four columns, and leave the other's empty.
"""

import numpy as np
import rig

USERS = 5000
SOURCES = {"web": ["pages", "searches"], "app": ["screens", "swipes"]}
rng = np.random.default_rng(1)


def case():
    labels = rng.random(USERS) < 0.15
    for night in range(2):
        labels ^= rng.random(USERS) < 0.002
        for source, own in SOURCES.items():
            users = np.flatnonzero(rng.random(USERS) < 0.6)
            columns = {"paying": labels[users].astype(int), "user": rig.named("u", users)}
            if rig.CONTROL:
                columns |= {name: [""] * len(users) for both in SOURCES.values() for name in both}
            for name in own:
                columns[name] = rig.named("v", rng.poisson(20 + 3 * labels[users]))
            rig.write_csv(f"night{night}/{source}.csv", columns)
        words = ["--format=csv", "--label=paying", "--init=m", "--out=m"]
        job = rig.run("train", f"--data=night{night}", *words, "--accept=uncompared")
        if job.code != 0 and "already holds rows" not in job.err:
            rig.give_up(rig.said(job))
    return job.code != 0, f"the second night exits {job.code}: {job.last}"


rig.main(case)
