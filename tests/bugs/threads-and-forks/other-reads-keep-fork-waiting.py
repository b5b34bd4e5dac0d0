#!/usr/bin/python3
"""A Python scorer's storage stops answering while it reads a new version. Another thread scores a local file once a second.
The scorer then forks, which may not take long. --control has no such thread."""

import os
import subprocess
import time

import rig
from rig import CONTROL, Nginx, Proxy, main, night, until

SERVER = """
import nightjar, os, sys, threading, time
model = nightjar.load(sys.argv[1], poll_seconds=0.2)
def score():
    while True:
        model.predict(sys.argv[2])
        time.sleep(1)
model.predict(sys.argv[2])
if sys.argv[3] == "False": threading.Thread(target=score, daemon=True).start()
open("loaded", "w").close()
while not os.path.exists("go"):
    time.sleep(0.05)
if not os.fork(): os._exit(0)
os.wait()
os._exit(0)
"""


def case():
    web = Nginx()
    proxy, nights, hung = Proxy(web.port), rig.nights(2), []
    rig.must(*night(nights[0], web.url + "/models/m"))
    words = [proxy.url + "/models/m", nights[0], str(CONTROL)]
    server = rig.spawn(["/usr/bin/python3", "-c", SERVER, *words])
    until(lambda: os.path.exists(rig.path("loaded")), 30, "the scorer")

    def hook(request, serve):
        if hung or request.path.endswith(".weights"):
            hung.append(1)
            time.sleep(1000)
        return serve()

    proxy.hook = hook
    rig.must(*night(nights[1], web.url + "/models/m", "--accept", "all"))
    until(lambda: hung, 10, "the outage")
    open(rig.path("go"), "w").close()
    began = time.time()
    try:
        server.wait(int(os.environ.get("WATCH_SECONDS", "30")))
    except subprocess.TimeoutExpired:
        return True, f"the fork has not ended after {time.time() - began:.0f} s"
    return False, f"it ended after {time.time() - began:.1f} s"


main(case)
