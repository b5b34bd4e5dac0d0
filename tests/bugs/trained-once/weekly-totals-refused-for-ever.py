#!/usr/bin/python3
"""Each page is shown as often as a weekly plan says, and its clicks are new every night. From the
eighth night on, each is refused as a repeat of the one a week before, though the user has accepted
such a night. The manual says that fixed trials need `--accept overlap` once.

--control: the plan is the same every day.
"""

import numpy as np
import rig

PAGES = 5000
rng = np.random.default_rng(3)


def case():
    page = np.arange(PAGES)
    plans = rng.integers(1, 30, (1 if rig.CONTROL else 7, PAGES))
    words = ["train", "--format=csv", "--label=click", "--trials=shown", "--init=m", "--out=m"]
    words.append("--accept=uncompared")
    for day in range(len(plans) + 2):
        shown = plans[day % len(plans)]
        click = rng.binomial(shown, 0.02 + page % 10 / 100)
        order = rng.permutation(PAGES)
        names = dict(page=rig.named("p", order), site=rig.named("s", order % 10))
        rig.write_csv(f"{day}.csv", dict(click=click[order], shown=shown[order], **names))
        run = rig.run if day > len(plans) else rig.must
        job = run(*words, f"--data={day}.csv", *["--accept=overlap"] * (day == len(plans)))
    return job.code != 0, f"the night after the accepted one exits {job.code}: {job.last}"


rig.main(case)
