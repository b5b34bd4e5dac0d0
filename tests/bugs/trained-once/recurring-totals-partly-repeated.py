#!/usr/bin/python3
"""Every night has one row of totals for each page. In the third, half of the pages have the second
night's row again, in another order. That night is published, and so those rows are trained twice.

A quarter of such rows are equal by chance.

--control: the third night is all new, and must be published.
"""

import numpy as np
import rig

PAGES = 10_000
rng = np.random.default_rng(23)


def case():
    page = np.arange(PAGES)
    shown = rng.integers(1, 3, (3, PAGES))
    night = np.repeat(np.arange(3)[:, None], PAGES, axis=1)
    click = rng.binomial(shown, 0.1 + page % 10 / 25)
    if not rig.CONTROL:
        shown[2, ::2], click[2, ::2] = shown[1, ::2], click[1, ::2]
        night[2, ::2] = 1
    words = ["train", "--format=csv", "--label=click", "--trials=shown", "--init=m", "--out=m"]
    words += ["--id=page,night", "--ignore=night"]
    for day, run in enumerate([rig.must, rig.must, rig.must if rig.CONTROL else rig.run]):
        order = rng.permutation(PAGES)
        names = dict(page=rig.named("p", order), site=rig.named("s", order % 10))
        names["night"] = night[day, order]
        rig.write_csv(f"{day}.csv", dict(click=click[day, order], shown=shown[day, order], **names))
        job = run(*words, "--data", f"{day}.csv")
    return job.code == 0 and not rig.CONTROL, f"the third night exits {job.code}"


rig.main(case)
