#!/usr/bin/python3
"""The host of deploy/storage.sh loses power as soon as `train` has exited 0.

On XFS a candidate is gone, and on btrfs a published night. --control runs both cases on ext4.
Needs root, for a loop device, and mkfs.xfs or mkfs.btrfs.
"""

import os
import shutil
import subprocess

import rig
from rig import CONTROL, CannotJudge, Nginx, main, night, until


def shell(*words):
    done = subprocess.run(words, capture_output=True, text=True)
    if done.returncode != 0:
        raise CannotJudge(" ".join(words) + ": " + done.stderr)


def unmount(folder):
    return subprocess.run(["umount", folder], capture_output=True).returncode == 0


def versions_around_cut(name, kind, nights, options):
    disk, after, folder = rig.path(name + ".disk"), rig.path(name + ".after"), rig.path(name)
    os.mkdir(folder)
    shell("truncate", "-s", "320M", disk)
    shell("mkfs." + kind, "-q", disk)
    shell("mount", "-o", "loop", disk, folder)
    try:
        web = Nginx(folder)
        out = web.url + "/models/m"
        rig.must(*night(nights[0], out))
        shell("sync", "-f", folder)
        rig.must(*night(nights[1], out, *options))
        before = rig.versions(out)
        shell("cp", "--sparse=always", disk, after)  # What the disk holds at the cut.
        web.stop()
        until(lambda: unmount(folder), 10, "umount")
        shell("mount", "-o", "loop", after, folder)
        web.start()
        found = rig.versions(out)
        if found == before:
            rig.must("dump", f"{out}/versions/2.json")
        web.stop()
        return before, found
    finally:
        subprocess.run(["umount", "-l", folder], capture_output=True)


def case():
    nights, shows, seen = rig.nights(2), False, []
    for name, options in (("xfs", ["--no-publish"]), ("btrfs", [])):
        kind = "ext4" if CONTROL else name
        if shutil.which("mkfs." + kind):
            before, found = versions_around_cut(name, kind, nights, options)
            shows |= before != found
            seen.append(f"{kind}: {before} became {found}")
    if not seen:
        raise CannotJudge("neither mkfs.xfs nor mkfs.btrfs is installed")
    return shows, "; ".join(seen)


main(case)
