#!/usr/bin/python3
"""A Python scorer polls a web server that takes 2 s for each answer, and starts a short multiprocessing child
every half second. It must take up a new version. --control starts no children."""

import os
import time

import rig
from rig import CONTROL, Nginx, Proxy, main, night, until

SERVER = """
import multiprocessing, nightjar, os, sys, time
model = nightjar.load(sys.argv[1], poll_seconds=1)
open("loaded", "w").close()
while not os.path.exists("go"):
    time.sleep(0.05)
end = time.time() + 40
while model.version == 1 and time.time() < end:
    if sys.argv[2] == "forks":
        child = multiprocessing.get_context("fork").Process(target=os._exit, args=[0])
        child.start()
        child.join()
    time.sleep(0.5)
print("version", model.version)
model.check()
"""


def case():
    web = Nginx()
    proxy, nights = Proxy(web.port), rig.nights(2)
    rig.must(*night(nights[0], web.url + "/models/m"))
    how = "waits" if CONTROL else "forks"
    server = rig.spawn(["/usr/bin/python3", "-c", SERVER, proxy.url + "/models/m", how])
    until(lambda: os.path.exists(rig.path("loaded")), 30, "the scorer")

    def slowly(request, serve):
        reply = serve()
        time.sleep(2 * request.path.endswith("report.json"))
        return reply

    proxy.hook = slowly
    time.sleep(1)
    open(rig.path("go"), "w").close()
    rig.must(*night(nights[1], web.url + "/models/m", "--accept", "all"))
    lines = rig.finish(server)[1].splitlines()
    return "version 2" not in lines, " ".join(
        x for x in lines if x.startswith(("version", "nightjar"))
    )


main(case)
