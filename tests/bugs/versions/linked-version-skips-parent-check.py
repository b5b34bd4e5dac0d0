#!/usr/bin/python3
"""A job from a version of --out must not undo a rollback, however --init spells the folder."""

import os

import rig
from rig import CONTROL, CannotJudge, main, night, until


def case():
    days = rig.nights(3, 5000)
    for day in days[:2]:
        rig.must(*night(day, "m"))
    os.symlink("m", rig.path("link"))
    init = ("m" if CONTROL else "link") + "/versions/2.json"
    slowly = ["--step-rows", 4, "--staleness", 0]
    rig.apply_brake()
    job = rig.start(
        "train", "--format", "criteo", "--data", days[2], "--init", init, "--out", "m", *slowly
    )

    until(lambda: "Starting job" in job.text, 30, "the job")
    if "Version 1 is now current" not in rig.must("rollback", "m").text:
        raise CannotJudge("the job ended before the rollback")
    rig.release_brake()
    code, _ = rig.finish(job)
    versions = rig.versions("m")
    return versions[1] != "current", f"exit {code}, and versions {versions}"


main(case)
