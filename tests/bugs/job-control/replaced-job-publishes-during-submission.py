#!/usr/bin/python3
"""A job's write of report.json is held up, and its command is killed. `--fresh` discards that job for another night.
The write lands while the new job is being submitted. That must not get it refused after it has trained.
--control: the write never arrives."""

import signal
import threading

import rig
from rig import CONTROL, Nginx, Proxy, last_line, main, until


def case():
    proxy = Proxy(Nginx().port)
    out = proxy.url + "/models/m"
    rig.must(*rig.counted(0, out))
    swapping, go, done = (threading.Event() for _ in range(3))

    def hook(request, serve):
        if request.command == "PUT" and "trained.inputs" in request.path and swapping.is_set():
            go.set()
            done.wait(10)
        if not request.headers.get("Destination", "").endswith("/report.json") or swapping.is_set():
            return serve()
        swapping.set()
        go.wait(60)
        reply = None if CONTROL else serve()
        done.set()
        return reply

    proxy.hook = hook
    job = rig.start(*rig.counted(1, out, "--state", "state"))
    until(swapping.is_set, 60, "the swap")
    job.send_signal(signal.SIGKILL)
    rig.finish(job)
    code, said = rig.outcome(*rig.counted(2, out, "--state", "state", "--fresh", rows=500))
    rows = rig.rows(out)
    return (
        code != 0 or rows != (1500 if CONTROL else 2500),
        f"--fresh exited {code}, with {rows} rows in the model: {last_line(said)}",
    )


main(case)
