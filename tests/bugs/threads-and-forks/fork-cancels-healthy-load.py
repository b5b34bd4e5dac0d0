#!/usr/bin/python3
"""A new version's weights arrive steadily from a web server, and take 12 s in all. The scorer forks every 3 s, as one with
a pool of short-lived workers does. It must take the version up. --control does not fork."""

import glob
import os
import time

import rig
from rig import CONTROL, Nginx, Proxy, last_line, main, night, until

SCORER = """
import nightjar, os, sys, time
model = nightjar.load(sys.argv[1], poll_seconds=0.2)
open("loaded", "w").close()
while not os.path.exists("go"):
    time.sleep(0.05)
began, forks = time.time(), 0
while model.version == 1 and time.time() < began + 60:
    if sys.argv[2] == "False":
        if not os.fork(): os._exit(0)
        os.wait()
        forks += 1
    try: model.check()
    except nightjar.Error as error: print(error)
    time.sleep(3)
print(f"version {model.version} after {time.time() - began:.0f} s and {forks} forks", flush=True)
os._exit(int(model.version == 1))
"""


def case():
    web = Nginx()
    proxy, nights = Proxy(web.port), rig.nights(2)
    rig.must(*night(nights[0], web.url + "/models/m"))
    scorer = rig.spawn(["/usr/bin/python3", "-c", SCORER, proxy.url + "/models/m", str(CONTROL)])
    until(lambda: os.path.exists(rig.path("loaded")), 30, "the scorer")

    parts = len(glob.glob(web.files + "/models/m/parts/*.weights"))

    def hook(request, serve):
        status, headers, body = serve()
        if request.command != "GET" or not request.path.endswith(".weights") or status != 206:
            return status, headers, body
        size = int(headers["Content-Range"].split("/")[1])
        request.send_response_only(status)
        for name, value in {**headers, "Connection": "close"}.items():
            request.send_header(name, value)
        request.end_headers()
        step = size * parts // 240 + 1
        for at in range(0, len(body), step):
            request.wfile.write(body[at : at + step])
            time.sleep(0.05)

    proxy.hook = hook
    rig.must(*night(nights[1], web.url + "/models/m", "--accept", "all"))
    open(rig.path("go"), "w").close()
    code, text = rig.finish(scorer)
    return code != 0, last_line(text) + "; " + " ".join(text.splitlines()[-2:-1])


main(case)
