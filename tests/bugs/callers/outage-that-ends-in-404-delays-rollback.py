#!/usr/bin/python3
"""After an outage of the model's storage, `serve` must soon take up a rollback.

The web server fails as `serve` loads the version. It answers 503 for 30 s, and then 404 for six
seconds, as a front end does that is up before its folder is mounted.
--control: the outage has only 503."""

import json
import os
import time
import urllib.request

import rig
from rig.processes import listens

rig.begin(200)
web = rig.Nginx()
folder = os.path.join(web.files, "m")
for night in rig.nights(2):
    rig.must(*rig.night(night, folder, "--accept", "all"))
proxy = rig.Proxy(web.port)
port = rig.free_port()
rig.start("serve", proxy.url + "/m", "--listen", f"127.0.0.1:{port}")
rig.until(lambda: listens(port), 30, "serve")
began = []


def outage(request, serve):
    if not began and "/parts/" in request.path:
        began.append(rig.clock())
    seconds = rig.clock() - began[0] if began else 100
    if seconds > 36:
        return serve()
    return (503 if seconds < 30 or rig.CONTROL else 404), {}, b""


def version():
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/v2/models/m", timeout=10) as reply:
        return json.load(reply)["versions"][-1]


if version() != "2":
    rig.give_up("version 2 is not served")
proxy.hook = outage
rig.must("rollback", folder)
rig.until(lambda: began, 20, "the load")
time.sleep(36)
followed = rig.wait_for(lambda: version() == "1", 60, every=0.5)
rig.conclude(
    not followed,
    f"{rig.clock() - began[0] - 36:.0f} s after the outage, version {version()} is served",
)
