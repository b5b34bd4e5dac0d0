#!/usr/bin/python3
"""A Python scorer's storage stops answering while it reads a new version. The scorer then ends, which may not
take long. --control has it stop answering while there is no new version."""

import os
import subprocess
import time

import rig
from rig import CONTROL, Nginx, Proxy, main, night, until

SERVER = """
import nightjar, os, sys, time
model = nightjar.load(sys.argv[1], poll_seconds=0.2)
open("loaded", "w").close()
while not os.path.exists("go"):
    time.sleep(0.05)
"""


def case():
    web = Nginx()
    proxy, nights, hung = Proxy(web.port), rig.nights(2), []
    rig.must(*night(nights[0], web.url + "/models/m"))
    server = rig.spawn(["/usr/bin/python3", "-c", SERVER, proxy.url + "/models/m"])
    until(lambda: os.path.exists(rig.path("loaded")), 30, "the scorer")

    def hook(request, serve):
        if hung or CONTROL or request.path.endswith(".weights"):
            hung.append(1)
            time.sleep(1000)
        return serve()

    proxy.hook = hook
    if not CONTROL:
        rig.must(*night(nights[1], web.url + "/models/m", "--accept", "all"))
    until(lambda: hung, 10, "the outage")
    open(rig.path("go"), "w").close()
    began = time.time()
    try:
        server.wait(int(os.environ.get("WATCH_SECONDS", "30")))
    except subprocess.TimeoutExpired:
        return True, f"the scorer has not ended after {time.time() - began:.0f} s"
    return False, f"it ended after {time.time() - began:.1f} s"


main(case)
