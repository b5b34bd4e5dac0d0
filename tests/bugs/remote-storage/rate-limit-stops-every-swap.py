#!/usr/bin/python3
"""The model's web server limits the rate of requests, and answers 429 above it. `rollback` must wait and succeed.
--train: so must a night. --control: there is no limit."""

import sys
import threading
import time

import rig
from rig import CONTROL, Nginx, Proxy, last_line, main

RATE = 50  # Requests a second, as with nginx's `limit_req` without `burst`.


def case():
    web = Nginx()
    proxy = Proxy(web.port)
    for night in range(2):
        rig.must(*rig.counted(night, web.url + "/models/m"))
    lock, last, moves = threading.Lock(), [0.0], []

    def limit(request, serve):
        with lock:
            allowed = CONTROL or time.monotonic() - last[0] >= 1 / RATE
            if allowed:
                last[0] = time.monotonic()
        if request.command == "MOVE":
            moves.append(allowed)
        return serve() if allowed else (429, {}, b"")

    proxy.hook = limit
    model = proxy.url + "/models/m"
    words = rig.counted(2, model) if "--train" in sys.argv else ["rollback", model]
    began = time.time()
    code, said = rig.outcome(*words, seconds=280)
    return code != 0, (
        f"{words[0]} exited {code} after {time.time() - began:.0f} s, and {moves.count(False)} of "
        f"{len(moves)} MOVEs got 429: {last_line(said)}"
    )


main(case)
