#!/usr/bin/python3
"""S3 has answered `train`'s first requests, and then hangs up on everybody for 10 s, as in a restart. The
manual promises about a minute's patience. --control answers 503 for the same 10 s."""

import time

import rig
from rig import CONTROL, S3, CannotJudge, last_line, main, night

rig.allow_commands(120)


def case():
    s3 = S3()
    with open(rig.nights(1)[0], "rb") as file:
        s3.objects["day/part"] = file.read()
    answered, began = [], []

    def hook(request, serve):
        if not began and answered and "list-type" in request.path:
            began.append(time.time())
        if began and time.time() - began[0] < 10:
            return s3.error(503, "SlowDown") if CONTROL else None
        answered.append(request.path)
        return serve()

    s3.hook = hook
    code, text = rig.outcome(*night("s3://b/day", "s3://b/model"))
    if not began:
        raise CannotJudge("the outage never began")
    return (
        code != 0,
        f"exit {code} {time.time() - began[0]:.0f} s into the outage: {last_line(text)}",
    )


main(case)
