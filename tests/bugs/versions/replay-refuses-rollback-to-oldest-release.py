#!/usr/bin/python3
"""FALSE REFUSAL. After a rollback to a version of release 0.1.0, `replay` from it exits 2 with "the
current model does not descend from version 1", although version 1 is the current model.
--control: there is no rollback, and the same `replay` succeeds.

It breaks docs/reference/versions.md: "If you have already rolled back to version 3, it takes the nights
that led to the latest version that was rolled back." That is the way to recover from a damaged base."""

import os
import tarfile

import rig


def case():
    with tarfile.open(f"{rig.ROOT}/tests/released/0.1.0.tar.xz") as archive:
        archive.extractall()
    os.chdir("models/criteo")
    with open("train") as file:
        rig.write("more", "".join(file.readlines()[:12]))
    options = ["--format", "criteo", "--accept", "uncompared", "--init", "model", "--out", "model"]
    rig.must("train", "--data", "more", *options)
    if not rig.CONTROL:
        rig.must("rollback", "model")
    replay = rig.run("replay", "model", 1)
    return replay.code != 0, f"replay exited {replay.code}: {replay.last}"


rig.main(case)
