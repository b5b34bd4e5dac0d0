#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""UNTRUE STATEMENT, which enlarges a LOSS. A job has --save-every 5s. Its storage takes 5 s for a save
point, which costs training nothing, so one comes every 25 s. The worker is preempted once while a save
point is being uploaded, and its successor needs 4 s to start. The master charges those seconds to the
save point, and puts the next off for about two minutes, by its formula. Status gives no reason.
The script waits 70 s. So the job goes unsaved just when machines are being lost, and a lost shard then costs five times as much training.

It breaks the promise of docs/reference/save-points.md that the job rests four times as long as a save
point took, and longer only "if that is needed to keep their cost under 3%".

The cause is in Cuts::SecondsLost and Cuts::End (src/core/master/safety/cuts.cc). All training that was
lost between the cut and the manifest counts as the save point's cost, whatever stopped it, and the rest
is 33 times that. One such reading decides, and nothing ever shortens the rest.

The cure to try is to leave the cost out when an attempt was replaced or a laggard named meanwhile, and
to take the lesser of the last two readings.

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
