#!/usr/bin/python3
"""A rollback takes effect but its reply is lost. Its retry must not undo the night published meanwhile."""

import threading

import rig
from rig import CONTROL, S3, main, night, until


def case():
    days = rig.nights(3)
    s3, out = S3(), "s3://bucket/m"
    rig.must(*night(days[0], out))
    rig.must(*night(days[1], out))
    applied, published = threading.Event(), threading.Event()

    def lose_reply(request, serve):
        if (
            request.command == "PUT"
            and request.path.endswith("/m/report.json")
            and not applied.is_set()
        ):
            reply = serve()
            applied.set()
            published.wait(50)
            return reply if CONTROL else None
        return serve()

    s3.hook = lose_reply
    rollback = rig.start("rollback", out)
    until(applied.is_set, 20, "the rollback")
    rig.must(*night(days[2], out))  # Starts from version 1, which the rollback made current.
    published.set()
    code, text = rig.finish(rollback)
    states = rig.versions(out)
    return states.get(3) != "current", f"one rollback (exit {code}) left {states}: {text[:120]}"


main(case)
