#!/usr/bin/python3
"""A web server deletes a MOVE's destination before it looks for the source. A master's MOVE is slow, and a
rollback succeeds meanwhile. The rollback must hold, unless such a server is refused before training.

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

    def hook(request, serve):
        target = request.headers.get("Destination")
        if target and target.endswith("/report.json") and armed.is_set() and not moving.is_set():
            moving.set()
            go.wait(60)
        if target and not rig.CONTROL:
            Path(web.files + target).unlink(missing_ok=True)
        return serve()

    proxy.hook = hook
    first = rig.run(*rig.counted(0, out))
    if first.code != 0 and "deletes the destination" in first.err:
        return rig.CONTROL, "the server is refused"
    rig.must(*rig.counted(1, out))
    armed.set()
    job = rig.start(*rig.counted(2, out))
    rig.until(moving.is_set, 60, "the MOVE")
    rig.must("rollback", out)
    go.set()
    code, _ = rig.finish(job)
    states = rig.versions(out)
    return states.get(1) != "current", f"after the rollback, train exited {code} and left {states}"


rig.main(case)
