#!/usr/bin/python3
"""S3 answers 503 while the master publishes night 2, and the master's machine stalls. The job's deadline passes.
The operator runs `cancel --discard`, which exits 0. Then S3 and the machine recover, and its link to etcd 8 s later.
Version 1 must stay current, or the cancel be refused. With --control the job has no deadline."""

import json
import os
import signal
import threading
import time

import rig
from rig import CONTROL, S3, last_line, main, night, until

rig.allow_commands(120)


def case():
    days, s3 = rig.nights(2, 100000), S3()
    store, agents, link = rig.linked_cluster(
        ["master", "server,worker", "server,worker", "server,worker"]
    )
    rig.must(*night(days[0], "s3://b/m", "--store", store, "--agents", 4))
    out, hit = threading.Event(), threading.Event()

    def hook(request, serve):
        if request.command == "PUT" and "/versions/2.json" in request.path and not hit.is_set():
            hit.set(), out.set()
        return S3.error(503, "SlowDown") if out.is_set() else serve()

    s3.hook = hook

    def current():
        return json.loads(s3.objects["m/report.json"])["version"]

    deadline = [] if CONTROL else ["--deadline", "15s"]
    job = rig.start(*night(days[1], "s3://b/m", "--store", store, *deadline))
    until(hit.is_set, 60, "the publication")
    machine = [
        agents[0].pid,
        json.loads(rig.must("status", "--store", store, "--json").text)["master"]["pid"],
    ]
    for pid in machine:
        os.kill(pid, signal.SIGSTOP)
    os.killpg(link.pid, signal.SIGSTOP)
    if not CONTROL:
        rig.finish(job)
    cancelled, said = rig.outcome("cancel", "--discard", "--store", store)
    if cancelled != 0:
        return False, "the cancellation was refused: " + last_line(said)
    code, before = rig.finish(job)[0], current()
    out.clear()
    for pid in machine:
        os.kill(pid, signal.SIGCONT)
    time.sleep(8)
    os.killpg(link.pid, signal.SIGCONT)
    time.sleep(7)
    return current() != before, (
        f"cancel --discard exited 0 ('{last_line(said)}') and train exited {code}, with version {before} current; "
        f"15 s later version {current()} is current, and the job's status is "
        f"'{rig.run('status', '--store', store).text.splitlines()[0]}'"
    )


main(case)
