#!/usr/bin/python3
"""A job's write of report.json is held up, and its deadline passes or its command is killed. `cancel --discard` must
work, and once it or the command has said that the job is over, the late write must not publish.
--control: the write is never held up."""

import os
import signal
import threading
import time

import rig
from rig import CONTROL, S3, Nginx, Proxy, last_line, main, until


def attempt(server, out, nights, end):
    for number in range(nights):
        rig.must(*rig.counted(number, out))
    swapping, go, done = (threading.Event() for _ in range(3))

    def hook(request, serve):
        target = request.headers.get("Destination", request.path)
        writes = request.command in ("PUT", "MOVE") and target.endswith("/report.json")
        if not writes or swapping.is_set():
            return serve()
        swapping.set()
        go.wait(0 if CONTROL else 60)
        reply = serve()
        done.set()
        return reply

    server.hook = hook
    state = rig.path(f"state-{os.urandom(4).hex()}")
    night = rig.counted(nights, out, "--state", state)
    job = rig.start(*night)
    until(swapping.is_set, 60, "the swap")
    if CONTROL:
        return rig.finish(job)[0] != 0 and "the job failed"
    job.send_signal(signal.SIGKILL)
    rig.finish(job)
    if end == "deadline":
        # Every later swap is held up too, until the deadline has passed.
        passed = time.time() + 4

        def slow(request, serve):
            if "report.json" in request.path and request.command in ("PUT", "MOVE"):
                if time.time() < passed + 2:
                    time.sleep(passed + 2 - time.time())
                    return 503, {}, b""
            return serve()

        server.hook = slow
        code, said = rig.outcome(*night, "--deadline", "4s")
        if code == 0:
            go.set()
            return None
    else:
        code, said = rig.outcome("cancel", "--discard", "--state", state)
        if code != 0:
            return f"{out} cannot be discarded: {last_line(said)}"
    go.set()
    until(done.is_set, 30, "the late write")
    server.hook = lambda request, serve: serve()
    if rig.versions(out).get(nights + 1) == "current":
        return f"{out} published after: {last_line(said)}"
    rig.must(*night)
    return rig.rows(out) != 1000 * (nights + 1) and f"{out} lacks the night after all"


def case():
    proxy, s3 = Proxy(Nginx().port), S3()
    wrong = [
        attempt(proxy, proxy.url + "/models/first", 0, "cancel"),
        attempt(s3, "s3://bucket/second", 1, "cancel"),
        attempt(s3, "s3://bucket/overdue", 1, "deadline"),
    ]
    return any(wrong), f"wrong: {[text for text in wrong if text]}"


main(case)
