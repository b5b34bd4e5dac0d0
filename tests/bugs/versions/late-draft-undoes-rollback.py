#!/usr/bin/python3
"""The network holds back a master's PUT of its draft of report.json, so the master sends it again, and then its MOVE
is slow. A rollback succeeds meanwhile. Then the old PUT arrives, before the MOVE. The rollback must hold.
With --control the old PUT never arrives."""

import threading
import types

from rig.case_rig import CONTROL, CannotJudge, Nginx, Proxy, main, night, until


def case(r):
    days, web = r.nights(3), Nginx(r)
    proxy = Proxy(web.port)
    direct, url = web.url + "/models/m", proxy.url + "/models/m"
    r.must(*night(days[0], url))
    r.must(*night(days[1], url))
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
    job = r.start(*night(days[2], url))
    until(moving.is_set, 60, "the MOVE")
    said = r.must("rollback", direct)
    if r.versions(direct).get(1) != "current":
        raise CannotJudge("the rollback did not make version 1 current: " + said)
    if not CONTROL:
        proxy.serve(held[moved[0]])
    go.set()
    code, text = r.finish(job)
    now = r.versions(direct)
    return (
        now.get(1) != "current",
        f"rollback made version 1 current and exited 0; train then exited {code}, and the versions are {now}",
    )


main(case)
