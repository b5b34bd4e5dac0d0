#!/usr/bin/python3
"""S3 ignores If-Match. A job's write of report.json is slow, and a rollback succeeds meanwhile. The job must not
undo it. With --control, S3 honours the condition."""

import threading

import rig
from rig import CONTROL, S3, main, night, until


def case():
    days = rig.nights(3, 5000)
    s3, out = S3(), "s3://bucket/m"
    armed, swapping, go = (threading.Event() for _ in range(3))

    def hook(request, serve):
        if not CONTROL:
            del request.headers["If-Match"]
        is_swap = request.command == "PUT" and request.path.endswith("/m/report.json")
        if is_swap and armed.is_set() and not swapping.is_set():
            swapping.set()
            go.wait(30)
        return serve()

    s3.hook = hook
    code, text = rig.outcome(*night(days[0], out))
    if code != 0 and "conditional writes" in text:
        return False, "such storage is refused"
    rig.must(*night(days[1], out))
    armed.set()
    job = rig.start(*night(days[2], out))
    until(swapping.is_set, 60, "the swap")
    rig.must("rollback", out)
    go.set()
    code, _ = rig.finish(job)
    states = rig.versions(out)
    return states.get(
        1
    ) != "current", f"after the rollback, train gave exit {code} and left {states}"


main(case)
