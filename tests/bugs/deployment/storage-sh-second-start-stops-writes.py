#!/usr/bin/python3
"""deploy/storage.sh serves a folder on a file system other than ext4. It is started again for that folder by mistake,
with a mistyped port, and fails. The first server must still take the next night.
--control: no second start. Needs root, to mount a tmpfs."""

import os
import subprocess
import time

import rig
from rig import CONTROL, STORAGE_SH, CannotJudge, Nginx, last_line, main


def case():
    folder = rig.path("disk")
    os.mkdir(folder)
    if subprocess.run(["mount", "-t", "tmpfs", "none", folder]).returncode != 0:
        raise CannotJudge("cannot mount a tmpfs")
    try:
        web = Nginx(folder)
        out = web.url + "/models/m"
        rig.must(*rig.counted(0, out))
        if not CONTROL and rig.finish(rig.spawn([STORAGE_SH, folder, "127.0.0.1:80000"]))[0] == 0:
            raise CannotJudge("the second start did not fail")
        time.sleep(1)
        code, said = rig.outcome(*rig.counted(1, out), seconds=200)
        return code != 0, f"the next night exited {code}: {last_line(said)}"
    finally:
        subprocess.run(["umount", "-l", folder])


main(case)
