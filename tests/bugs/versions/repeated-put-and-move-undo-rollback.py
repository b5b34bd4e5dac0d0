#!/usr/bin/python3
"""A proxy passes on the requests by which a master swaps report.json, and later sends them all again, in order.
A rollback has succeeded meanwhile: while the master's last MOVE was slow, or after the job. The rollback must
hold, whichever of the requests are repeated. --control: the proxy repeats nothing."""

import threading
import types

import rig
from rig import CONTROL, CannotJudge, Nginx, Proxy, main, until


def attempt(web, name, during_job, methods):
    proxy, direct = Proxy(web.port), f"{web.url}/models/{name}"
    for number in range(2):
        rig.must(*rig.counted(number, direct))
    copies, moving, go = [], threading.Event(), threading.Event()

    def hook(request, serve):
        if "/.drafts/of-report.json" not in request.path or go.is_set():
            return serve()
        if during_job and request.headers.get("Destination", "").endswith("/report.json"):
            moving.set()
            go.wait(30)
        elif request.command in methods:
            copies.append(
                types.SimpleNamespace(
                    command=request.command,
                    path=request.path,
                    body=request.body,
                    headers=request.headers,
                )
            )
        return serve()

    proxy.hook = hook
    job = rig.start(*rig.counted(2, f"{proxy.url}/models/{name}"))
    until(moving.is_set if during_job else lambda: job.poll() == 0, 60, "the last MOVE")
    rig.must("rollback", direct, 1)
    if rig.rows(direct) != 1000 or len(copies) < 2:
        raise CannotJudge("the rollback did not return to the first night, or nothing was copied")
    for request in [] if CONTROL else copies:
        proxy.serve(request)
    go.set()
    rig.finish(job)
    return rig.rows(direct)


def case():
    web = Nginx()
    rows = [
        attempt(web, f"m{during_job}{len(methods)}", during_job, methods)
        for during_job in (True, False)
        for methods in (("PUT", "MOVE"), ("PUT", "MOVE", "DELETE"))
    ]
    return rows != [1000] * 4, f"after a rollback to 1000 rows, the models hold {rows}"


main(case)
