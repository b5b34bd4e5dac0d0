#!/usr/bin/python3
"""A job starts from a folder that it may not write, whose owner then publishes with `--keep 0`. The job's servers are
killed as they export, and it must still finish. --control: the job may write there."""

import os
import signal
import threading

import rig
from rig import CONTROL, Nginx, Proxy, last_line, main, until


def case():
    web = Nginx()
    proxy = Proxy(web.port)
    exporting, go = threading.Event(), threading.Event()

    def hook(request, serve):
        if request.command not in ("GET", "HEAD") and "/theirs/" in request.path and not CONTROL:
            return 403, {}, b""
        if request.command == "PUT" and "-attempt" in request.path and not go.is_set():
            exporting.set()
            go.wait(60)
            return None
        return serve()

    def is_stuck():
        return "no longer keeps" in rig.status("--state", "state").get("explanation", "")

    proxy.hook = hook
    theirs, ours = proxy.url + "/models/theirs", proxy.url + "/models/ours"
    rig.must(*rig.counted(0, web.url + "/models/theirs"))
    job = rig.start(*rig.counted(1, ours, "--state", "state", init=theirs))
    until(exporting.is_set, 60, "the export")
    # On its own disk, the owner need not keep a version for a web server's sake.
    rig.must(*rig.counted(2, web.files + "/models/theirs", "--keep", 0))
    for server in rig.status("--state", "state")["servers"]:
        if server["pid"]:
            os.kill(server["pid"], signal.SIGKILL)
    go.set()
    until(lambda: job.poll() is not None or is_stuck(), 120, "the job's end")
    if job.poll() is None:
        return True, "the servers cannot start: " + rig.status("--state", "state").get(
            "explanation", ""
        )
    code, said = rig.finish(job)
    if code != 0:
        return True, f"the job exited {code}: {last_line(said)}"
    extra = [name for name in os.listdir(web.files + "/models/ours/parts") if "parent" in name]
    return rig.rows(ours) != 2000 or extra, f"it holds {rig.rows(ours)} rows, beside {extra}"


main(case)
