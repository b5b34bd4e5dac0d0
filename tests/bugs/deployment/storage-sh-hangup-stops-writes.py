#!/usr/bin/python3
"""deploy/storage.sh runs in the background of a shell, as the manual shows, on a file system other than ext4.
The terminal hangs up, so the shell sends its jobs SIGHUP. nginx survives that, and must still take the next night.
--control: no hangup. Needs root, to mount a tmpfs."""

import os
import signal
import subprocess
import time

import rig
from rig import CONTROL, CannotJudge, Nginx, last_line, main


def case():
    folder = rig.path("disk")
    os.mkdir(folder)
    if subprocess.run(["mount", "-t", "tmpfs", "none", folder]).returncode != 0:
        raise CannotJudge("cannot mount a tmpfs")
    try:
        web = Nginx(folder)
        out = web.url + "/models/m"
        rig.must(*rig.counted(0, out))
        if not CONTROL:
            os.killpg(web.child.pid, signal.SIGHUP)
        time.sleep(2)
        if rig.rows(out) != 1000:
            raise CannotJudge("the server has gone")
        code, said = rig.outcome(*rig.counted(1, out), seconds=200)
        return code != 0, f"the next night exited {code}: {last_line(said)}"
    finally:
        subprocess.run(["umount", "-l", folder])


main(case)
