#!/usr/bin/python3
"""A job file is reached through a link to its folder, and says data = "../logs". The job must read what that
path names from the file's folder. --control names the file without the link."""

import os

from rig.jobs_rig import CONTROL, main


def case(r):
    r.must("generate", "clicks", "--out", "a", "--rows", 30000, "--test-rows", 1000)
    r.must("generate", "clicks", "--out", "b", "--rows", 10000, "--test-rows", 1000)
    os.makedirs(r.path("team", "conf"))
    os.rename(r.path("a", "train"), r.path("team", "logs"))
    os.rename(r.path("b", "train"), r.path("logs"))
    with open(r.path("team", "conf", "job.toml"), "w") as f:
        f.write('data = "../logs"\nformat = "criteo"\nout = "../model"\n')
    os.symlink(r.path("team", "conf"), r.path("conf"))
    p = r.run("train", "team/conf/job.toml" if CONTROL else "conf/job.toml")
    right, wrong = r.report("team/model"), r.report("model")
    report = right or wrong
    if report is None:
        return False, f"train exited {p.code}: {p.last}"
    return report["rows"] != 30000 or right is None, (
        f"train exited {p.code} after {report['rows']} rows, where conf/../logs has 30000; "
        f"the model is in {'team/model' if right else './model, not conf/../model'}"
    )


main(case)
