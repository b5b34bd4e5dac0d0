#!/usr/bin/python3
"""A proxy holds back a master's upload of its draft of report.json, and the MOVE that places the draft, so the
master repeats both. Its last MOVE is slow, and a rollback succeeds meanwhile. Then the two old requests arrive.
The rollback must hold, whether the proxy answered 504 or hung up. --control: they never arrive."""

import threading
import types

import rig
from rig import CONTROL, Nginx, Proxy, main, until


def attempt(web, name, reply):
    proxy = Proxy(web.port)
    direct = f"{web.url}/models/{name}"
    for number in range(2):
        rig.must(*rig.counted(number, direct))
    held, moving, go = {}, threading.Event(), threading.Event()

    def hook(request, serve):
        if "/.drafts/of-report.json" not in request.path or go.is_set():
            return serve()
        if request.headers.get("Destination", "").endswith("/report.json"):
            moving.set()
            go.wait(30)
        elif request.command in ("PUT", "MOVE") and request.command not in held:
            held[request.command] = types.SimpleNamespace(
                command=request.command,
                path=request.path,
                body=request.body,
                headers=request.headers,
            )
            return reply
        return serve()

    proxy.hook = hook
    job = rig.start(*rig.counted(2, f"{proxy.url}/models/{name}"))
    until(moving.is_set, 60, "the last MOVE")
    rig.must("rollback", direct)
    for request in [] if CONTROL else held.values():
        proxy.serve(request)
    go.set()
    rig.finish(job)
    return rig.rows(direct)


def case():
    web = Nginx()
    rows = [attempt(web, "a", (504, {}, b"")), attempt(web, "b", None)]
    return rows != [1000, 1000], f"after a rollback to 1000 rows, the models hold {rows}"


main(case)
