#!/usr/bin/python3
"""S3 answers 503 while the master publishes night 2, and the master's machine stalls. The job's deadline passes.
The operator runs `cancel --discard`, which exits 0. Then S3 and the machine recover, and its link to etcd 8 s later.
Version 1 must stay current, or the cancel be refused. With --control the job has no deadline."""

import json
import os
import signal
import threading
import time

from rig.case_rig import CONTROL, S3, last_line, main, night, until


def case(r):
    days, s3 = r.nights(2, 100000), S3(r)
    store = r.cluster(["master", "server,worker", "server,worker", "server,worker"])
    r.must(*night(days[0], "s3://b/m", "--store", store, "--agents", 4))
    out, hit = threading.Event(), threading.Event()

    def hook(request, serve):
        if request.command == "PUT" and "/versions/2.json" in request.path and not hit.is_set():
            hit.set(), out.set()
        return S3.error(503, "SlowDown") if out.is_set() else serve()

    s3.hook = hook

    def current():
        return json.loads(s3.objects["m/report.json"])["version"]

    deadline = [] if CONTROL else ["--deadline", "15s"]
    job = r.start(*night(days[1], "s3://b/m", "--store", store, *deadline))
    until(hit.is_set, 60, "the publication")
    machine = [
        r.agents[0].pid,
        json.loads(r.must("status", "--store", store, "--json"))["master"]["pid"],
    ]
    for pid in machine:
        os.kill(pid, signal.SIGSTOP)
    os.killpg(r.link.pid, signal.SIGSTOP)
    if not CONTROL:
        r.finish(job)
    cancelled, said = r.run("cancel", "--discard", "--store", store)
    if cancelled != 0:
        return False, "the cancellation was refused: " + last_line(said)
    code, before = r.finish(job)[0], current()
    out.clear()
    for pid in machine:
        os.kill(pid, signal.SIGCONT)
    time.sleep(8)
    os.killpg(r.link.pid, signal.SIGCONT)
    time.sleep(7)
    return current() != before, (
        f"cancel --discard exited 0 ('{last_line(said)}') and train exited {code}, with version {before} current; "
        f"15 s later version {current()} is current, and the job's status is "
        f"'{r.run('status', '--store', store)[1].splitlines()[0]}'"
    )


main(case)
