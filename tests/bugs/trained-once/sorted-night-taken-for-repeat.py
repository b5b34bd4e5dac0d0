#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""A new night that is sorted by its columns is refused as already trained.
--control: the same rows, not sorted."""

import random

import rig
from rig import CONTROL, CannotJudge, main


def case():
    for day in (0, 1):
        draw = random.Random(day)
        pairs = sorted((draw.randrange(10), draw.randrange(20)) for _ in range(20000))
        rows = [
            f"{int(draw.random() < 0.01 * (0.4 + 1.2 * (ad % 2)))},s{site},a{ad}\n"
            for site, ad in pairs
        ]
        if CONTROL:
            draw.shuffle(rows)
        with open(rig.path(f"day{day}.csv"), "w") as file:
            file.write("click,site,ad\n" + "".join(rows))
        job = rig.run(
            "train",
            "--data",
            f"day{day}.csv",
            "--format",
            "csv",
            "--label",
            "click",
            "--init",
            "m",
            "--out",
            "m",
        )
        if job.code != 0 and "already holds" not in job.err:
            raise CannotJudge(job.err)
    return "already holds" in job.err, f"the second night exited {job.code}: {job.last[:200]}"


main(case)
