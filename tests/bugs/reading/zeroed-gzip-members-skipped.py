#!/usr/bin/python3
"""A log grows by appended gzip members. Two in the middle are zeros, as when a crash saved the
file's length but not its data. The job must fail with the file's name. --control leaves it whole."""

import gzip
import random

import rig
from rig import CONTROL, CannotJudge, main


def case():
    draw = random.Random(1)
    members = []
    for n in range(6):
        text = "" if n else "click,ad,site\n"
        for _ in range(3000):
            ad = draw.randrange(20)
            text += f"{int(draw.random() < 0.1 + 0.03 * ad)},a{ad},s{draw.randrange(5000)}\n"
        member = gzip.compress(text.encode())
        members.append(bytes(len(member)) if n in (2, 3) and not CONTROL else member)
    with open(rig.path("log.csv.gz"), "wb") as f:
        f.write(b"".join(members))
    p = rig.run(
        "train", "--data", "log.csv.gz", "--format", "csv", "--label", "click", "--out", "model"
    )
    if p.code != 0:
        if "log.csv.gz" not in p.last:
            raise CannotJudge(p.last)
        return False, "refused: " + p.last
    report = rig.report("model")
    return report[
        "rows"
    ] != 18000, f"exit 0, with {report['rows']} of 18000 rows and {report['rows_skipped']} skipped"


main(case)
