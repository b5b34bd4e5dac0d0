#!/usr/bin/python3
"""The agents' disks have three times a server's memory, where sizing.md asks for four times and at
least 2 GB. The job must be refused at once, or publish. --control gives them 2 GB. Needs root."""

import os
import subprocess
import time

import rig
from rig import CONTROL, main


def case():
    rig.days(1, 200000)
    store = rig.Etcd().url
    disks = [rig.path(f"agent{n}") for n in range(3)]
    for disk in disks:
        os.mkdir(disk)
        size = "size=2g" if CONTROL else "size=90m"
        subprocess.run(["mount", "-t", "tmpfs", "-o", size, "disk", disk], check=True)
    rig.agents(store, 3)
    job = ["--data", "days/1/train", "--format", "criteo", "--weights", 3000000, "--servers", 3]
    job += ["--workers", 2, "--epochs", 8, "--step-rows", 500, "--accept", "all"]
    train = rig.start("train", *job, "--out", "model", "--store", store, "--deadline", "100s")
    while train.code is None:
        status = rig.ask("status", store) or {}
        if any(entry["cause"] == "disk_failed" for entry in status.get("timeline", [])):
            return True, f"the job was accepted, and filled a disk: {status['explanation']}"
        time.sleep(0.3)
    refused = "Starting" not in train.err and "disk" in train.last
    return train.code != 0 and not refused, f"train exited {train.code}: {train.last}"


main(case)
