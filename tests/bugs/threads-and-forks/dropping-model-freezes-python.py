#!/usr/bin/python3
"""A Python server drops a polling model while the model's web server hangs. Its other threads must go on.
--control leaves the web server healthy."""

import os
import signal
import time

import rig
from rig import CONTROL, Nginx, main, night, until

rig.allow_commands(120)

SERVER = """
import nightjar, os, sys, threading, time
model = nightjar.load(sys.argv[1], poll_seconds=0.1)
def beat():
    while True:
        open("beats", "a").write("."); time.sleep(0.05)
threading.Thread(target=beat, daemon=True).start()
while not os.path.exists("drop"):
    time.sleep(0.05)
del model
time.sleep(100)
"""


def case():
    web = Nginx()
    rig.must(*night(rig.nights(1)[0], web.url + "/models/m"))
    rig.write("server.py", SERVER)
    rig.spawn(["/usr/bin/python3", "server.py", web.url + "/models/m"])
    until(lambda: os.path.exists(rig.path("beats")), 30, "the server")
    if not CONTROL:
        os.killpg(web.child.pid, signal.SIGSTOP)
    time.sleep(1)
    rig.write("drop", "")
    longest, end = 0, time.time() + (5 if CONTROL else 40)
    while time.time() < end:
        longest = max(longest, time.time() - os.path.getmtime(rig.path("beats")))
        time.sleep(0.1)
    return longest > 8, f"another thread of the process stood still for {longest:.1f} s"


main(case)
