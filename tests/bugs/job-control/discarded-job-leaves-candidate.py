#!/usr/bin/python3
"""The write of a `--no-publish` job's versions/2.json is held up, and the job is killed and discarded. The late write
must not leave a candidate for `promote`. --control: that write never arrives."""

import signal
import threading

import rig
from rig import CONTROL, Nginx, Proxy, last_line, main, until


def case():
    proxy = Proxy(Nginx().port)
    out = proxy.url + "/models/m"
    rig.must(*rig.counted(0, out))
    writing, go, done = (threading.Event() for _ in range(3))

    def hook(request, serve):
        if not request.headers.get("Destination", "").endswith("/2.json") or writing.is_set():
            return serve()
        writing.set()
        go.wait(60)
        reply = None if CONTROL else serve()
        done.set()
        return reply

    proxy.hook = hook
    job = rig.start(*rig.counted(1, out, "--state", "state", "--no-publish"))
    until(writing.is_set, 60, "the version's write")
    job.send_signal(signal.SIGKILL)
    rig.finish(job)
    said = last_line(rig.must("cancel", "--state", "state", "--discard").text)
    go.set()
    until(done.is_set, 10, "the late write")
    versions = rig.versions(out)
    code = rig.run("promote", out).code
    return rig.rows(out) != 1000, (
        f"'{said}' Then the folder had {versions}, promote exited {code}, "
        f"and the model holds {rig.rows(out)} rows"
    )


main(case)
