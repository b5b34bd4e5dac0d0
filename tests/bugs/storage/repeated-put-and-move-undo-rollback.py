#!/usr/bin/python3
"""A proxy passes on a master's upload of its draft of report.json, and the MOVE that places the draft. The master's
last MOVE is slow, and a rollback succeeds meanwhile. Then the proxy sends both requests again, which brings the
draft back. The rollback must hold. --control: the proxy repeats nothing."""

import threading
import types

from storage_rig import CONTROL, CannotJudge, Nginx, Proxy, main, until


def case(rig):
    web = Nginx(rig)
    proxy, direct = Proxy(web.port), f"{web.url}/models/m"
    for number in range(2):
        rig.must(*rig.counted(number, direct))
    copies, moving, go = {}, threading.Event(), threading.Event()

    def hook(request, serve):
        if "/.drafts/of-report.json" not in request.path or go.is_set():
            return serve()
        if request.headers.get("Destination", "").endswith("/report.json"):
            moving.set()
            go.wait(30)
        elif request.command in ("PUT", "MOVE"):
            copies[request.command] = types.SimpleNamespace(
                command=request.command,
                path=request.path,
                body=request.body,
                headers=request.headers,
            )
        return serve()

    proxy.hook = hook
    job = rig.start(*rig.counted(2, f"{proxy.url}/models/m"))
    until(moving.is_set, 60, "the last MOVE")
    rig.must("rollback", direct)
    if rig.rows(direct) != 1000:
        raise CannotJudge("the rollback did not return to the first night")
    for request in [] if CONTROL else copies.values():
        proxy.serve(request)
    go.set()
    rig.finish(job)
    rows = rig.rows(direct)
    return rows != 1000, f"after a rollback to 1000 rows, the model holds {rows}"


main(case)
