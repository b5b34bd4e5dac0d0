#!/usr/bin/python3
"""A service loads a model from a web server, closes the descriptors that it does not know, and opens
its own files. The library's next request must leave those files open, and succeed.
--control: the service closes nothing.
"""

import os

import rig

SERVICE = """
import os, sys, nightjar
nightjar.load(sys.argv[1])
if "--control" not in sys.argv:
    os.closerange(3, 1024)
own = [os.open(f"log{n}", os.O_RDWR | os.O_CREAT) for n in range(32)]
try:
    nightjar.load(sys.argv[1])
except nightjar.Error as error:
    print("load said:", error)
if lost := [n for n in own if "/log" not in os.path.realpath(f"/proc/self/fd/{n}")]:
    print(f"{len(lost)} of the service's own files were closed")
sys.stdout.flush()
os._exit(0)
"""

web = rig.Nginx()
for night in rig.nights(1):
    rig.must(*rig.night(night, os.path.join(web.files, "m")))
rig.write("service.py", SERVICE)
words = [f"http://127.0.0.1:{web.port}/m"] + ["--control"] * rig.CONTROL
faults = " ".join(rig.must("service.py", *words, program="/usr/bin/python3").out.split())
rig.conclude(faults, faults or "the service's files are as before")
