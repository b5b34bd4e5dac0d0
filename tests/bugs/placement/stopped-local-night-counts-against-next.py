#!/usr/bin/python3
"""A local cluster's disk holds one job. A night is stopped, and a fresh one of the same size must
train. Needs root."""

import os
import signal
import subprocess
import sys

from rig.jobs_rig import main, until

if "INSIDE" not in os.environ:
    os.execvpe("unshare", ["unshare", "--mount", *sys.argv], dict(os.environ, INSIDE="1"))


def case(rig):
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
    until("the replicas", lambda: used() > 120 << 20)
    first.signal(signal.SIGINT)
    first.wait()
    second = night(2, "--fresh")
    return second.wait() != 0, f"exit {second.code}: {second.last}"


main(case)
