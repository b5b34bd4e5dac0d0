#!/usr/bin/python3
"""Every night has one row of totals for each page. The third has all of its own, and among them 30% of the second's.
Those must not be trained twice.

--control: the further rows are new, and the night must be published.
"""

import numpy as np
import rig

PAGES = 10_000
rng = np.random.default_rng(23)


def totals(night):
    page, shown = np.arange(PAGES), rng.integers(1, 3, PAGES)
    click = rng.binomial(shown, 0.1 + page % 10 / 25)
    return list(
        zip(
            click,
            shown,
            rig.named("p", page),
            rig.named("s", page % 10),
            [night] * PAGES,
            strict=True,
        )
    )


def case():
    nights = [totals(night) for night in range(3)]
    nights[2] += (totals(3) if rig.CONTROL else nights[1])[:3000]
    words = ["train", "--format=csv", "--label=click", "--trials=shown", "--init=m", "--out=m"]
    words += ["--id=page,night", "--ignore=night"]
    for day, rows in enumerate(nights):
        rng.shuffle(rows)
        rig.write_rows(f"{day}.csv", ["click", "shown", "page", "site", "night"], rows)
        run = rig.run if day == 2 and not rig.CONTROL else rig.must
        job = run(*words, f"--data={day}.csv")
    if job.code != 0 and "already holds" not in job.err:
        raise rig.CannotJudge(rig.said(job))
    return job.code == 0 and not rig.CONTROL, f"the third night exits {job.code}"


rig.main(case)
