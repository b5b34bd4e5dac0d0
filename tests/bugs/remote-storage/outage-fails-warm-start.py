#!/usr/bin/python3
"""nginx is down for 50 s just as a warm job starts. Reads are to be retried for about a minute."""

import time

import rig
from rig import CONTROL, Nginx, last_line, main, night

rig.allow_commands(120)


def case():
    one, two = rig.nights(2)
    web = Nginx()
    out = web.url + "/models/m"
    rig.must(*night(one, out))
    child = rig.start(*night(two, out))
    while "Starting job" not in child.text and child.poll() is None:
        pass
    began = time.time()
    if not CONTROL:
        web.stop()
        while time.time() < began + 50 and child.poll() is None:
            time.sleep(0.1)
        web.start()
    code, text = rig.finish(child)
    return code != 0, f"exit {code} after {time.time() - began:.0f} s: {last_line(text)}"


main(case)
