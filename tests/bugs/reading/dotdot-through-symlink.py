#!/usr/bin/python3
"""A job file is reached through a link to its folder, and says data = "../logs". The job must read what that
path names from the file's folder. --control names the file without the link."""

import os

import rig
from rig import CONTROL, main


def case():
    rig.must("generate", "clicks", "--out", "a", "--rows", 30000, "--test-rows", 1000)
    rig.must("generate", "clicks", "--out", "b", "--rows", 10000, "--test-rows", 1000)
    os.makedirs(rig.path("team", "conf"))
    os.rename(rig.path("a", "train"), rig.path("team", "logs"))
    os.rename(rig.path("b", "train"), rig.path("logs"))
    with open(rig.path("team", "conf", "job.toml"), "w") as f:
        f.write('data = "../logs"\nformat = "criteo"\nout = "../model"\n')
    os.symlink(rig.path("team", "conf"), rig.path("conf"))
    p = rig.run("train", "team/conf/job.toml" if CONTROL else "conf/job.toml")
    right, wrong = rig.report("team/model"), rig.report("model")
    report = right or wrong
    if report is None:
        return False, f"train exited {p.code}: {p.last}"
    return report["rows"] != 30000 or right is None, (
        f"train exited {p.code} after {report['rows']} rows, where conf/../logs has 30000; "
        f"the model is in {'team/model' if right else './model, not conf/../model'}"
    )


main(case)
