#!/usr/bin/python3
"""nginx is down for 90 s at the end of a night with --eval. The job is to wait five minutes for it."""

import threading
import time

import rig
from rig import CONTROL, S3, Nginx, last_line, main, night, until

rig.allow_commands(120)


def case():
    one, two = rig.nights(2)
    web, s3, reading, go, jobs = Nginx(), S3(), threading.Event(), threading.Event(), []
    out = web.url + "/models/m"
    rig.must(*night(one, out))
    s3.objects["two"] = open(two, "rb").read()

    def slow(request, serve):  # Only makes the night last until the warm start is done.
        if jobs and "Starting job" in jobs[0].text:
            reading.set()
            go.wait(30)
        return serve()

    s3.hook = slow
    jobs.append(
        rig.start(
            *night("s3://bucket/two", out, *([] if CONTROL else ["--eval", rig.path("gen/test")]))
        )
    )
    until(reading.is_set, 30, "training to start")
    time.sleep(3)
    web.stop()
    began = time.time()
    go.set()
    while time.time() < began + 90 and jobs[0].poll() is None:
        time.sleep(0.1)
    web.start()
    code, text = rig.finish(jobs[0])
    return (
        code != 0,
        f"exit {code}, {time.time() - began:.0f} s after the outage began: {last_line(text)}",
    )


main(case)
