#!/usr/bin/python3
"""Ten parts have no header, and --columns names their columns. One begins with a row whose search `query`
is `click`, which is also the label's name. Every click must be trained. --control has that row second."""

import os
import random

import rig
from rig import CONTROL, main


def case():
    draw = random.Random(1)
    os.makedirs(rig.path("day"))
    clicks = 0
    for part in range(10):
        queries = [f"word{draw.randrange(300)}" for _ in range(3000)]
        if part == 6:
            queries[1 if CONTROL else 0] = "click"
        with open(rig.path(f"day/part-{part}.csv"), "w") as f:
            for query in queries:
                ad = draw.randrange(20)
                clicked = draw.random() < 0.1 + 0.02 * ad
                clicks += clicked
                f.write(
                    f"{'converted' if clicked else 'ignored'},ad{ad},{query},site{draw.randrange(5000)}\n"
                )
    p = rig.run(
        "train",
        "--data",
        "day",
        "--format",
        "csv",
        "--columns",
        "click,ad,query,site",
        "--label",
        "click",
        "--positive",
        "converted",
        "--out",
        "model",
    )
    if p.code != 0:
        return True, f"sound input is refused with exit {p.code}: {p.last}"
    report = rig.report("model")
    return (report["rows"], report["clicks"]) != (30000, clicks), (
        f"exit 0, with {report['rows']} of 30000 rows and {report['clicks']} of {clicks} clicks"
    )


main(case)
