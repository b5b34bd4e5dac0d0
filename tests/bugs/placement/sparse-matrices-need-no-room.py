#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""An `mf` model of 100,000 users cannot fit on the agents' disks of 24 MB. The job must be refused at once, or
publish, but it is accepted and fills a disk. --control gives them 2 GB. Needs root."""

import os
import subprocess
import sys
import time

from rig.jobs_rig import CONTROL, CannotJudge, main

if "INSIDE" not in os.environ:
    os.execvpe("unshare", ["unshare", "--mount", *sys.argv], dict(os.environ, INSIDE="1"))


def case(r):
    with open(r.path("ratings.csv"), "w") as file:
        file.write("user,item,rating\n")
        file.writelines(f"{n},{n % 97},{1 + n % 97 % 5}\n" for n in range(100000))
    store = "etcd://" + r.etcd()[0]
    for disk in (r.path(f"agent{n}") for n in range(3)):
        os.mkdir(disk)
        size = "size=2g" if CONTROL else "size=24m"
        subprocess.run(["mount", "-t", "tmpfs", "-o", size, "disk", disk], check=True)
    r.agents(store, 3)
    job = ["--data", "ratings.csv", "--format", "ratings", "--model", "mf", "--rank", 256]
    job += ["--servers", 3, "--workers", 1, "--epochs", 1, "--accept", "all"]
    train = r.start("train", *job, "--out", "model", "--store", store, "--deadline", "50s")
    while train.code is None:
        status = r.ask("status", store) or {}
        if any(entry["cause"] == "disk_failed" for entry in status.get("timeline", [])):
            return True, f"the job was accepted, and filled a disk: {status['explanation']}"
        time.sleep(0.3)
    if train.code != 0 and "disk" not in train.last:
        raise CannotJudge(f"train exited {train.code}: {train.last}")
    return train.code != 0 and "Starting" in train.err, f"train exited {train.code}: {train.last}"


main(case)
