#!/usr/bin/python3
"""A job's web server goes down as it publishes, and the command is killed. `--fresh` with a local --out needs
nothing from that server, and must start at once. --control: the server comes back first."""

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
    while job.poll() is None and time.time() < began + 35:
        time.sleep(0.1)
    return job.poll() != 0, (
        f"after {time.time() - began:.0f} s, the exit code is {job.poll()}: {job.text[-200:]!r}"
    )


main(case)
