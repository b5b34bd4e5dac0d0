#!/usr/bin/python3
"""The machine loses power just after a failed `train` has written --metrics-file.

Needs root, for a loop device. --control syncs the file system before the cut.
"""

import os
import subprocess

import rig
from rig import CONTROL, CannotJudge, main, night


def shell(*words):
    done = subprocess.run(words, capture_output=True, text=True)
    if done.returncode != 0:
        raise CannotJudge(" ".join(words) + ": " + done.stderr)


def exit_code_in(path):
    with open(path) as file:
        return [line.split()[-1] for line in file if line.startswith("nightjar_run_exit_code")]


def case():
    (one,) = rig.nights(1)
    disk, after, folder = rig.path("disk"), rig.path("after"), rig.path("exporter")
    metrics = os.path.join(folder, "clicks.prom")
    os.mkdir(folder)
    shell("truncate", "-s", "64M", disk)
    shell("mkfs.ext4", "-q", disk)
    shell("mount", "-o", "loop", disk, folder)
    try:
        rig.must(*night(one, "m", "--metrics-file", metrics))
        shell("sync", "-f", folder)
        rig.must(*night(rig.path("missing"), "m", "--metrics-file", metrics), code=1)
        before = exit_code_in(metrics)
        if CONTROL:
            shell("sync", "-f", folder)
        shell("cp", "--sparse=always", disk, after)  # What the disk holds at the cut.
        shell("umount", folder)
        shell("mount", "-o", "loop", after, folder)
        found = exit_code_in(metrics)
        return found != before, f"nightjar_run_exit_code was {before}, and is now {found}"
    finally:
        subprocess.run(["umount", "-l", folder], capture_output=True)


main(case)
