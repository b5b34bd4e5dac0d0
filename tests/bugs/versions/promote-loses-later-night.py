#!/usr/bin/python3
"""A night is refused by `parent`, and its parent is no longer kept. A bare `promote` must exit 2."""

import threading
import time

import rig
from rig import CONTROL, S3, CannotJudge, main, night, until

rig.allow_commands(120)


def case():
    zero, one, two = rig.nights(3)
    rig.must(*night(zero, "m", "--keep", 1 if CONTROL else 0))
    s3, jobs, go = S3(), {}, {"one": threading.Event(), "two": threading.Event()}
    s3.objects.update(one=open(one, "rb").read(), two=open(two, "rb").read())
    reading = set()

    def slow(request, serve):  # Only makes the nights last long enough to overlap.
        name = request.path.rpartition("/")[2]
        if name in jobs and "Starting job" in jobs[name].text:
            reading.add(name)
            go[name].wait(30)
        return serve()

    s3.hook = slow
    for name in go:
        jobs[name] = rig.start(*night("s3://bucket/" + name, "m", "--state", name))
        until(lambda: name in reading, 30, "a job to start")  # noqa: B023
    time.sleep(2)  # Both have loaded version 1.
    codes = []
    for name in go:
        go[name].set()
        codes.append(rig.finish(jobs[name])[0])
    if codes != [0, 3]:
        raise CannotJudge(f"the nights gave exits {codes}")
    code, text = rig.outcome("promote", "m")
    return code == 0, f"promote gave exit {code}: {text[:200]}"


main(case)
