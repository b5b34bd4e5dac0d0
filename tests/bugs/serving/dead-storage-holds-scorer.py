#!/usr/bin/python3
"""A Python scorer polls a model on a web server, which is then killed. The scorer forks a child, and another
one ends. Neither may take long. --control leaves the web server running."""

import os
import time

import rig
from rig import CONTROL, Nginx, main, night, until

SERVER = """
import multiprocessing, nightjar, os, sys, time
model = nightjar.load(sys.argv[1], poll_seconds=0.2)
open(sys.argv[2], "w").close()
while not os.path.exists("go"):
    time.sleep(0.05)
if sys.argv[2] == "forks":
    multiprocessing.get_context("fork").Process(target=os._exit, args=[0]).start()
    os._exit(0)
"""


def case():
    web = Nginx()
    model = web.url + "/models/m"
    rig.must(*night(rig.nights(1)[0], model))
    names = ["forks", "ends"]
    servers = {name: rig.spawn(["/usr/bin/python3", "-c", SERVER, model, name]) for name in names}
    until(lambda: all(os.path.exists(rig.path(name)) for name in names), 30, "the scorers")
    if not CONTROL:
        web.stop()
    time.sleep(1)
    open(rig.path("go"), "w").close()
    began, took = time.time(), {}
    while len(took) < 2 and time.time() < began + int(os.environ.get("WATCH_SECONDS", "20")):
        time.sleep(0.05)
        for name, server in servers.items():
            if server.poll() is not None:
                took.setdefault(name, f"{time.time() - began:.1f} s")
    return len(took) < 2, ", ".join(f"{name}: {took.get(name, 'still waits')}" for name in names)


main(case)
