#!/usr/bin/python3
"""A day has four hourly folders, and the user may not read one. `--data 'day/*/*.csv'` must fail
as `--data day` does, and not publish three hours. --control leaves the folder readable."""

import os
import random
import subprocess

import rig
from rig import CONTROL, NIGHTJAR, CannotJudge, main


def case():
    for hour in range(4):
        draw = random.Random(hour)
        os.makedirs(rig.path(f"day/h{hour}"))
        with open(rig.path(f"day/h{hour}/part.csv"), "w") as f:
            f.write("click,ad,site\n")
            for _ in range(3000):
                ad = draw.randrange(20)
                f.write(f"{int(draw.random() < 0.1 + 0.03 * ad)},a{ad},s{draw.randrange(5000)}\n")
    os.makedirs(rig.path("out"))
    subprocess.run(["chmod", "-R", "a+rwX", rig.FOLDER], check=True)
    user = (
        ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"] if os.geteuid() == 0 else []
    )
    if not CONTROL:
        os.chmod(rig.path("day/h2"), 0)
    p = rig.spawn(
        [
            *user,
            NIGHTJAR,
            "train",
            "--data",
            "day/*/*.csv",
            "--format",
            "csv",
            "--label",
            "click",
            "--out",
            "out/model",
        ]
    )
    p.wait()
    os.chmod(rig.path("day/h2"), 0o755)
    if p.code != 0:
        if "h2" not in p.err:
            raise CannotJudge(p.last)
        return False, "refused: " + p.last
    rows = rig.report("out/model")["rows"]
    return rows != 12000, f"exit 0, and the model holds {rows} of 12000 rows"


main(case)
