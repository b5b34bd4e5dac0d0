#!/usr/bin/python3
"""Each night has a row for every subscriber: the mails sent, mostly one, and those opened, about half. The nights
are drawn independently, so each must be trained.

--control: a tenth are opened.
"""

import numpy as np
import rig

USERS = 20_000
rng = np.random.default_rng(2)


def case():
    user = np.arange(USERS)
    rate = (0.3 + user % 10 / 20) / (5 if rig.CONTROL else 1)
    words = ["train", "--format=csv", "--label=opened", "--trials=sent", "--init=m", "--out=m"]
    words.append("--accept=uncompared")
    codes = []
    for day in range(3):
        order = rng.permutation(USERS)
        sent = 1 + rng.poisson(0.15, USERS)
        names = dict(user=rig.named("u", order), group=rig.named("g", order % 10))
        rig.write_csv(
            f"{day}.csv", dict(opened=rng.binomial(sent, rate[order]), sent=sent, **names)
        )
        job = (rig.run if day else rig.must)(*words, f"--data={day}.csv")
        codes.append(job.code)
    return any(codes), f"exits {codes}: {rig.last_line(job.err)}"


rig.main(case)
