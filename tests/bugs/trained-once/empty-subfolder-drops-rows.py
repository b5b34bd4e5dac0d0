#!/usr/bin/python3
"""A night is published without a third of its rows, with exit code 0 and no word of it.

The night's folder holds one subfolder for each of three regions. On the second night one of them is
empty, as when its share is not mounted. The same empty folder is refused if --data names it, but not
if --data names its parent, or matches it with a wildcard.

--control: the third subfolder has its rows.
"""

import os

import numpy as np
import rig

ROWS = 20_000
rng = np.random.default_rng(5)


def case():
    for day in ("mon", "tue"):
        for region in ("east", "north", "west"):
            os.makedirs(f"{day}/{region}")
            if rig.CONTROL or (day, region) != ("tue", "north"):
                site = rng.integers(0, 20, ROWS)
                user = rig.named("u", rng.integers(0, 10**5, ROWS))
                columns = dict(click=rig.clicks(rng, site / 10 - 3), site=rig.named("s", site))
                rig.write_csv(f"{day}/{region}/part.csv", dict(columns, user=user))
    lost = []
    for out, data in (("inside", "{}"), ("wildcard", "{}/*")):
        words = ["--format", "csv", "--label", "click", "--init", out, "--out", out]
        rig.must("train", "--data", data.format("mon"), *words)
        job = rig.run("train", "--data", data.format("tue"), *words)
        if job.code not in ((0,) if rig.CONTROL else (0, 2, 3)):
            raise rig.CannotJudge(rig.said(job))
        if rig.report(out)["version"] == 2 and not rig.CONTROL:
            word = "names" if "north" in job.text else "never names"
            lost.append(
                f"--data {data.format('tue')} exits {job.code}, and {word} the empty folder"
            )
    return bool(lost), f"nights published with {2 * ROWS} of {3 * ROWS} rows: {lost}"


rig.main(case)
