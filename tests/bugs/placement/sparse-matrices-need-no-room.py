#!/usr/bin/python3
"""An `mf` model of 100,000 users cannot fit on the agents' disks of 24 MB. The job must be refused at once, or
publish, and not fill a disk. --control gives them 2 GB. Needs root."""

import os
import subprocess
import time

import rig
from rig import CONTROL, CannotJudge, main


def case():
    with open(rig.path("ratings.csv"), "w") as file:
        file.write("user,item,rating\n")
        file.writelines(f"{n},{n % 97},{1 + n % 97 % 5}\n" for n in range(100000))
    store = rig.Etcd().url
    for disk in (rig.path(f"agent{n}") for n in range(3)):
        os.mkdir(disk)
        size = "size=2g" if CONTROL else "size=24m"
        subprocess.run(["mount", "-t", "tmpfs", "-o", size, "disk", disk], check=True)
    rig.agents(store, 3)
    job = ["--data", "ratings.csv", "--format", "ratings", "--model", "mf", "--rank", 256]
    job += ["--servers", 3, "--workers", 1, "--epochs", 1, "--accept", "all"]
    train = rig.start("train", *job, "--out", "model", "--store", store, "--deadline", "50s")
    while train.code is None:
        status = rig.ask("status", store) or {}
        if any(entry["cause"] == "disk_failed" for entry in status.get("timeline", [])):
            return True, f"the job was accepted, and filled a disk: {status['explanation']}"
        time.sleep(0.3)
    if train.code != 0 and "disk" not in train.last:
        raise CannotJudge(f"train exited {train.code}: {train.last}")
    return train.code != 0 and "Starting" in train.err, f"train exited {train.code}: {train.last}"


main(case)
