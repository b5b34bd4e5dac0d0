#!/usr/bin/python3
"""The disks hold a job with room to spare. It is cancelled, and the next night, of the same size
and for the same --out, must train. --control lets the first night finish. Needs root.
--later submits the second night after the agents' next check-in."""

import os
import subprocess
import sys
import time

import rig
from rig import CONTROL, CannotJudge, main, until


def case():
    rig.days(2, 100000)
    store = rig.Etcd().url
    disks = [rig.path(f"agent{n}") for n in range(3)]
    for disk in disks:
        os.mkdir(disk)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=135m", "disk", disk], check=True)
    rig.agents(store, 3)

    def night(day, epochs):
        job = ["--data", f"days/{day}/train", "--format", "criteo", "--weights", 3000000]
        job += ["--servers", 3, "--workers", 2, "--step-rows", 500, "--accept", "all"]
        return rig.start("train", *job, "--epochs", epochs, "--out", "model", "--store", store)

    def used(disk):
        space = os.statvfs(disk)
        return (space.f_blocks - space.f_bfree) * space.f_frsize

    first = night(1, 8)
    until(lambda: min(map(used, disks)) > 40 << 20, 40, "the replicas", every=0.1)
    if not CONTROL:
        rig.must("cancel", "--store", store)
    if (first.wait() == 0) != CONTROL:
        raise CannotJudge("the first night: " + first.last)
    if "--later" in sys.argv:
        time.sleep(40)
    second, end = night(2, 1), time.monotonic() + 25
    while second.code is None and time.monotonic() < end:
        time.sleep(0.3)
    if second.code is None and rig.ask("status", store)["rows_trained"] > 0:
        second.wait()
    held = max(map(used, disks)) >> 20
    return second.code != 0, f"exit {second.code}, with {held} MiB of 135 in use: {second.last}"


main(case)
