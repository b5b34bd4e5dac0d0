#!/usr/bin/python3
"""Every night has one row of totals for each page, and a quarter of them equal last night's by chance. In the fourth
night, a twentieth of the pages have the third night's row again, in another order. They must not be trained twice.

--control: the fourth night is all new, and must be published.
"""

import numpy as np
import rig

PAGES = 10_000
rng = np.random.default_rng(23)


def case():
    page = np.arange(PAGES)
    shown = rng.integers(1, 3, (4, PAGES))
    night = np.repeat(np.arange(4)[:, None], PAGES, axis=1)
    click = rng.binomial(shown, 0.1 + page % 10 / 25)
    for column in [] if rig.CONTROL else [shown, click, night]:
        column[3, : PAGES // 20] = column[2, : PAGES // 20]
    words = ["train", "--format=csv", "--label=click", "--trials=shown", "--init=m", "--out=m"]
    words += ["--id=page,night", "--ignore=night"]
    for day in range(4):
        order = rng.permutation(PAGES)
        names = dict(page=rig.named("p", order), site=rig.named("s", order % 10))
        names["night"] = night[day, order]
        rig.write_csv(f"{day}.csv", dict(click=click[day, order], shown=shown[day, order], **names))
        run = rig.run if day == 3 and not rig.CONTROL else rig.must
        job = run(*words, f"--data={day}.csv")
    if job.code != 0 and "already holds" not in job.err:
        raise rig.CannotJudge(rig.said(job))
    return job.code == 0 and not rig.CONTROL, f"the fourth night exits {job.code}"


rig.main(case)
