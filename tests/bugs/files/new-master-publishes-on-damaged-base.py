#!/usr/bin/python3
"""The master dies just before it publishes a delta, and meanwhile one bit of the delta's base changes.
The job must not succeed with a damaged model. If it fails, it must end well once the base is restored.

--control: no bit changes.
"""

import glob
import os
import signal
import threading
from pathlib import Path

import rig


def case():
    web = rig.Nginx()
    proxy, folder = rig.Proxy(web.port), f"{web.files}/models/m"
    rig.must(*rig.counted(1, f"{proxy.url}/models/m", "--keep=0", rows=20_000))
    base = max(glob.glob(f"{folder}/parts/*.weights"), key=os.path.getsize)
    backup = Path(base).read_bytes()
    publishing, killed = threading.Event(), threading.Event()

    def hold(request, serve):
        if request.command == "PUT" and b'"builds_on"' in request.body and not killed.is_set():
            publishing.set()
            killed.wait()
            return None
        return serve()

    proxy.hook = hold
    words = rig.counted(2, f"{proxy.url}/models/m", "--state", "state")
    job = rig.start(*words)
    rig.until(publishing.is_set, 60, "the publication of a delta")
    if not rig.CONTROL:
        was = os.stat(base)
        with open(base, "r+b") as file:
            byte = os.pread(file.fileno(), 1, was.st_size // 2)[0]
            os.pwrite(file.fileno(), bytes([byte ^ 4]), was.st_size // 2)
        os.utime(base, ns=(was.st_atime_ns, was.st_mtime_ns))  # A disk's fault changes no time.
    master = rig.until(lambda: rig.status("--state", "state").get("master"), 60, "the status")
    rig.signal_all([master["pid"]], signal.SIGKILL)
    killed.set()
    if job.wait() != 0:
        Path(base).write_bytes(backup)
        rig.must(*words)
    dumped = rig.run("dump", folder)
    return dumped.code != 0 or rig.rows(folder) != 21_000, f"exit {job.code}; {dumped.last}"


rig.main(case)
