#!/usr/bin/python3
"""A local cluster's disk holds one job. A night is stopped, and a fresh one of the same size must
train. Needs root."""

import os
import signal
import subprocess

import rig
from rig import main, until


def case():
    rig.days(2, 100000)
    disk = rig.path("disk")
    os.mkdir(disk)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=405m", "disk", disk], check=True)

    def night(day, *more):
        job = ["--data", f"days/{day}/train", "--format", "criteo", "--weights", 3000000]
        job += ["--servers", 3, "--workers", 2, "--step-rows", 500, "--accept", "all"]
        return rig.start("train", *job, "--out", "model", "--state", "disk/state", *more)

    def used():
        space = os.statvfs(disk)
        return (space.f_blocks - space.f_bfree) * space.f_frsize

    first = night(1, "--epochs", 100)
    until(lambda: used() > 120 << 20, 40, "the replicas", every=0.1)
    first.send_signal(signal.SIGINT)
    first.wait()
    second = night(2, "--fresh")
    return second.wait() != 0, f"exit {second.code}: {second.last}"


main(case)
