#!/usr/bin/python3
"""deploy/storage.sh serves a folder on a file system other than ext4, with nginx from `bundle/bin` on PATH, as
deploy/bundle.sh suggests. It must start. --control: PATH names that folder absolutely. Needs root, to mount a tmpfs."""

import os
import shutil
import socket
import subprocess

import rig
from rig import CONTROL, STORAGE_SH, CannotJudge, free_port, last_line, main, until


def case():
    folder, port = rig.path("disk"), free_port()
    os.makedirs(rig.path("bundle/bin"))
    os.symlink(shutil.which("nginx"), rig.path("bundle/bin/nginx"))
    os.mkdir(folder)
    if shutil.which("nginx", path="/usr/bin:/bin"):
        raise CannotJudge("nginx is on every PATH")
    if subprocess.run(["mount", "-t", "tmpfs", "none", folder]).returncode != 0:
        raise CannotJudge("cannot mount a tmpfs")

    def answers():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    try:
        path = (rig.path("bundle/bin") if CONTROL else "bundle/bin") + ":/usr/bin:/bin"
        web = rig.spawn(["env", "PATH=" + path, STORAGE_SH, folder, f"127.0.0.1:{port}"])
        until(lambda: answers() or web.poll() is not None, 30, "nginx")
        if web.poll() is None:
            return False, "it serves"
        code, said = rig.finish(web)
        return True, f"storage.sh exited {code}: {last_line(said)}"
    finally:
        subprocess.run(["umount", "-l", folder])


main(case)
