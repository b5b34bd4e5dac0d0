#!/usr/bin/python3
"""A job's web server goes down as it publishes, and the command is killed. `--fresh` with a local --out waits for
that server, so that the old job cannot publish later. It must say so, and succeed once the server is back.
--control: the server comes back first."""

import signal
import threading
import time

import rig
from rig import CONTROL, Nginx, Proxy, main, until

rig.allow_commands(120)


def case():
    proxy = Proxy(Nginx().port)
    out = proxy.url + "/models/m"
    down = threading.Event()

    def hook(request, serve):
        if request.headers.get("Destination", "").endswith("/1.json"):
            down.set()
        return (503, {}, b"") if down.is_set() else serve()

    proxy.hook = hook
    job = rig.start(*rig.counted(0, out, "--state", "state"))
    until(down.is_set, 60, "the version's write")
    job.send_signal(signal.SIGKILL)
    rig.finish(job)
    if CONTROL:
        proxy.hook = lambda request, serve: serve()
    job = rig.start(*rig.counted(0, "local", "--state", "state", "--fresh"))
    began = time.time()
    said_why = CONTROL or rig.wait_for(lambda: f"was publishing. Waiting for {out}" in job.text, 35)
    proxy.hook = lambda request, serve: serve()
    return not said_why or job.wait() != 0, (
        f"after {time.time() - began:.0f} s, the exit code is {job.poll()}: {job.text[-200:]!r}"
    )


main(case)
