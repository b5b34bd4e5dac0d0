#!/usr/bin/python3
"""Night 2 is trained, and S3 answers 503 while the master publishes. The master's machine stalls, and the operator cancels
the job and is told that it is cancelled. Then S3 and the machine recover, and its link to etcd 8 s later.
Version 1 must stay current. With --control the machine stalls while the job still trains."""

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

    job = rig.start(
        *night(days[1], "s3://b/m", "--store", store, *(["--step-rows", 4] if CONTROL else []))
    )
    until(
        lambda: (
            '"running"' in rig.run("status", "--store", store, "--json").text
            if CONTROL
            else hit.is_set()
        ),
        60,
        "the moment",
    )
    machine = [
        agents[0].pid,
        json.loads(rig.must("status", "--store", store, "--json").text)["master"]["pid"],
    ]
    for pid in machine:
        os.kill(pid, signal.SIGSTOP)
    os.killpg(link.pid, signal.SIGSTOP)
    cancelled, said = rig.outcome("cancel", "--store", store)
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
        f"cancel exited 0 ('{last_line(said)}') and train exited {code}, with version {before} current; "
        f"15 s later version {current()} is current, and the job's status is "
        f"'{rig.run('status', '--store', store).text.splitlines()[0]}'"
    )


main(case)
