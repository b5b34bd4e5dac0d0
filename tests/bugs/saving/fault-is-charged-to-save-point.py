#!/usr/bin/python3
"""Training that a fault costs must not put off the next save point.

A job has --save-every 5s. Its storage takes 5 s for a save point, which costs training nothing, so
one comes every 25 s. The worker is preempted once while a save point is being uploaded, and its
successor needs 4 s to start. The next save point must come within 70 s.

--control: the worker is preempted just after the save point. Needs root and etcd.
"""

import signal
import threading
import time
from pathlib import Path

import rig
from rig.steady_jobs import await_saved, masters_lines, steady_job

folder = rig.begin(200)
worker, words = steady_job()
storage, uploading = rig.S3(), threading.Event()


def slow_parts(request, serve):
    if request.command == "PUT" and "-part.snapshot" in request.path:
        uploading.set()
        time.sleep(5)
    return serve()


storage.hook = slow_parts
store = rig.Etcd().url
rig.agents(store, 3, "--", *worker)
options = ["--servers", 3, "--agents", 3, "--give-up-after", "60s", "--save-every", "5s"]
rig.start(*words, *options, "--store", store, "--out", "s3://bucket/model")
await_saved(10)
rig.write("slow-start", "")


def newest():
    return (rig.ask("status", store) or {}).get("save_point") or {"number": 0}


rig.until(uploading.is_set, 60, "a save point's upload")
if rig.CONTROL:
    rig.until(lambda: newest()["number"], 30, "the save point", 0.1)
rig.signal_all([int(Path("worker.pid").read_text())], signal.SIGKILL)
rig.until(lambda: newest()["number"], 30, "the save point", 0.1)
first = newest()
await_saved(10)
goes_on = rig.wait_for(lambda: newest()["number"] > first["number"], 70, 0.5)
now = rig.until(lambda: rig.ask("status", store), 10, "the status")
logged = masters_lines(folder, "cost about") or [""]
rig.conclude(
    not goes_on,
    f"the newest save point is {now['save_point']['age_seconds']:.0f} s old, and has "
    f"{now['save_point']['rows']} of {now['rows_trained']} rows; the reason is "
    f"{now['save_point_failure']!r}; the master logged: {logged[0].partition('save point')[2]}",
)
