#!/usr/bin/python3
"""The network holds back a master's PUT of its draft of report.json, so the master sends it again, and then its MOVE
is slow. A rollback succeeds meanwhile. Then the old PUT arrives, before the MOVE. The rollback must hold.
With --control the old PUT never arrives."""

import threading
import types

import rig
from rig import CONTROL, CannotJudge, Nginx, Proxy, main, night, until


def case():
    days, web = rig.nights(3), Nginx()
    proxy = Proxy(web.port)
    direct, url = web.url + "/models/m", proxy.url + "/models/m"
    rig.must(*night(days[0], url))
    rig.must(*night(days[1], url))
    held, moved, moving, go = {}, [], threading.Event(), threading.Event()

    def hook(request, serve):
        if "/.drafts/of-report.json" in request.path and not go.is_set():
            if request.command == "PUT" and request.path not in held:
                held[request.path] = types.SimpleNamespace(
                    command="PUT", path=request.path, body=request.body, headers=request.headers
                )
                return 504, {}, b""
            if request.command == "MOVE":
                moved.append(request.path)
                moving.set()
                go.wait(9)
        return serve()

    proxy.hook = hook
    job = rig.start(*night(days[2], url))
    until(moving.is_set, 60, "the MOVE")
    said = rig.must("rollback", direct).text
    if rig.versions(direct).get(1) != "current":
        raise CannotJudge("the rollback did not make version 1 current: " + said)
    if not CONTROL:
        proxy.serve(held[moved[0]])
    go.set()
    code, text = rig.finish(job)
    now = rig.versions(direct)
    return (
        now.get(1) != "current",
        f"rollback made version 1 current and exited 0; train then exited {code}, and the versions are {now}",
    )


main(case)
