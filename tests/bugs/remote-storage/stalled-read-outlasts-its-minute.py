#!/usr/bin/python3
"""A web server takes requests for a file and never answers. `predict` must give up after about a minute, and
Ctrl-C must end Python's call well before that. --control has the server answer 503."""

import os
import shutil
import signal
import time

import rig
from rig import CONTROL, Nginx, Proxy, main, night, until

rig.allow_commands(120)

SCORER = """
import nightjar, signal, sys
signal.signal(signal.SIGINT, signal.default_int_handler)
nightjar.load("m").predict(sys.argv[1])
"""


def case():
    web = Nginx()
    proxy, data, asked = Proxy(web.port), rig.nights(1)[0], set()
    rig.must(*night(data, "m"))
    for name in ("a.tsv", "b.tsv"):
        shutil.copy(data, os.path.join(web.files, name))

    def hook(request, serve):
        if request.command != "GET" or not request.path.endswith(".tsv"):
            return serve()
        asked.add(request.path)
        return (503, {}, b"") if CONTROL else time.sleep(1000)

    proxy.hook = hook
    command = rig.start("predict", "m", "--data", proxy.url + "/a.tsv")
    python = rig.spawn(["/usr/bin/python3", "-c", SCORER, proxy.url + "/b.tsv"])
    until(lambda: len(asked) == 2, 60, "both readers")
    python.send_signal(signal.SIGINT)
    began, late = time.time(), []
    for name, child, limit in ("interrupted Python", python, 30), ("predict", command, 100):
        while child.poll() is None and time.time() < began + limit:
            time.sleep(0.2)
        if child.poll() is None:
            late.append(f"{name} still waits after {limit} s")
    return late, "; ".join(late) or "both ended"


main(case)
