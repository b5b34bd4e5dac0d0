#!/usr/bin/python3
"""The storage host loses power 7 s after `train` confirmed a model. Needs root, for a loop device."""

import os
import subprocess
import time

import rig
from rig import CONTROL, CannotJudge, Nginx, last_line, main, night, until


def shell(*words):
    done = subprocess.run(words, capture_output=True, text=True)
    if done.returncode != 0:
        raise CannotJudge(" ".join(words) + ": " + done.stderr)


def case():
    (one,) = rig.nights(1)
    disk, after, folder = rig.path("disk"), rig.path("after"), rig.path("web")
    os.mkdir(folder)
    shell("truncate", "-s", "64M", disk)
    shell("mkfs.ext4", "-q", disk)
    shell("mount", "-o", "loop", disk, folder)
    try:
        web = Nginx(folder)
        out = web.url + "/models/m"
        shell("sync", "-f", folder)
        rig.must(*night(one, out))
        time.sleep(7)
        if CONTROL:
            shell("sync", "-f", folder)
        shell("cp", "--sparse=always", disk, after)  # What the disk holds at the cut.
        web.stop()
        until(
            lambda: subprocess.run(["umount", folder], capture_output=True).returncode == 0,
            10,
            "umount",
        )
        shell("mount", "-o", "loop", after, folder)
        web.start()
        code, why = rig.outcome("eval", out, "--data", rig.path("gen/test"))
        back = rig.outcome("rollback", out) if code else (0, "")
        again = rig.outcome(*night(one, out))
        web.stop()
        return (
            code != 0,
            f"eval: exit {code}, {last_line(why)[:170]}; rollback: exit {back[0]}; the night again: exit {again[0]}, {last_line(again[1])[:170]}",
        )
    finally:
        subprocess.run(["umount", "-l", folder], capture_output=True)


main(case)
