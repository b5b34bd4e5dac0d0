#!/usr/bin/python3
"""A Python server polls a model on a web server that hangs. One thread scores, and another starts a
multiprocessing child. Scoring must go on. --control starts no child."""

import os
import signal
import time

import rig
from rig import CONTROL, CannotJudge, Nginx, main, night, until

SERVER = """
import multiprocessing, nightjar, os, sys, threading, time
model = nightjar.load(sys.argv[1], poll_seconds=0.2)
request = {name: [None] for name in model.columns}
def serve():
    while True:
        model.predict(request)
        open("scored", "a").write(".")
        time.sleep(0.05)
threading.Thread(target=serve, daemon=True).start()
while not os.path.exists("fork"):
    time.sleep(0.05)
multiprocessing.get_context("fork").Process(target=print).start()
time.sleep(1000)
"""


def case():
    web = Nginx()
    rig.must(*night(rig.nights(1)[0], web.url + "/models/m"))
    server = rig.spawn(["/usr/bin/python3", "-c", SERVER, web.url + "/models/m"])
    until(lambda: os.path.exists(rig.path("scored")), 30, "the server")
    os.killpg(web.child.pid, signal.SIGSTOP)
    time.sleep(1)
    if not CONTROL:
        open(rig.path("fork"), "w").close()
    longest, end = 0, time.time() + int(os.environ.get("WATCH_SECONDS", "20"))
    while time.time() < end:
        longest = max(longest, time.time() - os.path.getmtime(rig.path("scored")))
        time.sleep(0.1)
    if server.poll() is not None:
        raise CannotJudge("the server ended: " + rig.finish(server)[1])
    return longest > 8, f"the scoring thread stood still for {longest:.1f} s"


main(case)
