#!/usr/bin/python3
"""The first night's command is repeated while nginx restarts. It must not replace the later nights."""

import os
import shutil
import time

import rig
from rig import CONTROL, Nginx, last_line, main, night


def case():
    days = rig.nights(17, 5000)
    os.mkdir(rig.path("history"))
    for day in days[:14]:
        shutil.move(day, rig.path("history"))
    web = Nginx()
    out = web.url + "/models/m"
    first = ["train", "--format", "criteo", "--data", "history", "--out", out]
    rig.must(*first)
    for day in days[14:]:
        rig.must(*night(day, out, "--accept", "volume"))
    if not CONTROL:
        web.stop()
    child = rig.start(*first)
    if not CONTROL:
        time.sleep(9)
        web.start()
    code, text = rig.finish(child)
    states = rig.versions(out)
    return (
        states.get(4) != "current",
        f"the repeat gave exit {code}; versions are now {states}; {last_line(text)[:200]}",
    )


main(case)
