#!/usr/bin/python3
"""deploy/storage.sh serves a folder on a file system other than ext4, and either nginx's master or sync_writes.py is
killed. The other must end too, or the port would go on refusing writes, even beside a new server.
--control: both get SIGTERM. Needs root, to mount a tmpfs."""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

import rig
from rig import CONTROL, CannotJudge, Nginx, main


def members(group):
    """{pid: command} of the group's live processes."""
    found = {}
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if os.getpgid(int(process.name)) == group:
                found[int(process.name)] = (process / "cmdline").read_text()
    return {pid: command for pid, command in found.items() if command}


def survivors(folder, night, victim):
    web = Nginx(folder)
    group = web.child.pid
    try:
        rig.must(*rig.counted(night, web.url + "/models/m"))
        (pid,) = (pid for pid, command in members(group).items() if victim in command)
        if CONTROL:
            os.killpg(group, signal.SIGTERM)
        else:
            os.kill(pid, signal.SIGKILL)
        end = time.time() + 15
        while members(group) and time.time() < end:
            time.sleep(0.05)
        return len(members(group))
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(group, signal.SIGKILL)


def case():
    folder = rig.path("disk")
    os.mkdir(folder)
    if subprocess.run(["mount", "-t", "tmpfs", "none", folder]).returncode != 0:
        raise CannotJudge("cannot mount a tmpfs")
    try:
        victims = ("sync_writes.py", "nginx: master")
        left = {name: survivors(folder, night, name) for night, name in enumerate(victims)}
        return any(left.values()), f"processes left after the end of each: {left}"
    finally:
        subprocess.run(["umount", "-l", folder])


main(case)
