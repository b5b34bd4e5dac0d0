#!/usr/bin/python3
"""`data = "day/{eu,us,asia}"` names three folders, and one has not arrived. The job must fail as it
does when they are listed one by one. --control has all three."""

import os
import random

import rig
from rig import CONTROL, CannotJudge, main


def case():
    for region in ["eu", "us", "asia"][: 3 if CONTROL else 2]:
        draw = random.Random(region)
        os.makedirs(rig.path("day", region))
        with open(rig.path("day", region, "part.csv"), "w") as f:
            f.write("click,ad,site\n")
            for _ in range(3000):
                ad = draw.randrange(20)
                f.write(f"{int(draw.random() < 0.1 + 0.03 * ad)},a{ad},s{draw.randrange(5000)}\n")
    with open(rig.path("job.toml"), "w") as f:
        f.write('data = "day/{eu,us,asia}"\nformat = "csv"\nlabel = "click"\nout = "model"\n')
    p = rig.run("train", "job.toml")
    if p.code != 0:
        if "asia" not in p.err:
            raise CannotJudge(p.last)
        return False, "refused: " + p.last
    rows = rig.report("model")["rows"]
    return rows != 9000, f"exit 0, and the model holds {rows} of 9000 rows"


main(case)
