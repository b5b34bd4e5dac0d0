#!/usr/bin/python3
"""A web server finds a MOVE's source, then deletes its destination, and then renames. It pauses after the first of
those steps of a master's MOVE, and a rollback succeeds meanwhile. The folder must still have a current model.
Whether or not it has, the rolled-back version must be the one to come back.

--control: the server only renames.
"""

import threading
from pathlib import Path

import rig


def case():
    web = rig.Nginx()
    proxy = rig.Proxy(web.port)
    out = proxy.url + "/models/m"
    armed, moving, go = (threading.Event() for _ in range(3))
    replies = []

    def hook(request, serve):
        target = request.headers.get("Destination")
        if not target or not Path(web.files + request.path).exists():
            return serve()
        pauses = target.endswith("/report.json") and armed.is_set() and not moving.is_set()
        if pauses:
            moving.set()
            go.wait(60)
        if not rig.CONTROL:
            Path(web.files + target).unlink(missing_ok=True)
        reply = serve()
        replies.extend([reply] * pauses)
        return reply

    proxy.hook = hook
    for number in range(2):
        rig.must(*rig.counted(number, out))
    armed.set()
    job = rig.start(*rig.counted(2, out))
    rig.until(moving.is_set, 60, "the MOVE")
    rig.must("rollback", out)
    go.set()
    rig.until(lambda: replies, 60, "the MOVE's end")
    rig.finish(job)
    is_lost = not Path(web.files, "models/m/report.json").exists()
    if is_lost:
        rig.must("rollback", out)
    if rig.rows(out) != 1000:
        raise rig.CannotJudge(f"the rollback was undone: {rig.versions(out)}")
    return is_lost, f"report.json was missing until a second rollback: {is_lost}"


rig.main(case)
