#!/usr/bin/python3
"""Two jobs have three machines for servers each, and each server fills over half of its machine. The job of
the lower priority is resized from three servers to six, which fit on its own machines. Storage takes 15 s
for the save point. The wish for more servers must not get that healthy job suspended.

--control: storage is quick. Needs etcd.
"""

import time

import rig
from rig import chains

folder = rig.begin(200)
storage, store = rig.S3(), rig.Etcd().url
file, worker = rig.ticking_job(folder)
with open(file, "a") as more:
    more.write('[[matrix]]\nname = "big"\nrule = "count"\nsize = 700000\nwidth = 32\n')
rig.agents(store, 4, "--roles", "master,worker", "--spares", 0, "--", *worker, prefix="hub")
rig.agents(store, 6, "--roles", "server", "--memory", "300MiB", prefix="machine")
words = ["run", file, "--store", store, "--workers", 1, "--servers", 3, "--give-up-after", "60s"]


def await_steps(other=None):
    def steps():
        jobs = [each["job"] for each in rig.ask("jobs", store) or [] if each["job"] != other]
        now = jobs and chains.status(store, jobs[0])
        return now and now["tasks"] and rig.steps_of(now)[0] > 20 and now["job"]

    return rig.until(steps, 60, "training", every=0.3)


def slowly(request, serve):
    if request.command == "PUT" and "-part.snapshot" in request.path:
        time.sleep(15)
    return serve()


rig.start(*words, "--out", "urgent", "--priority", 5)
urgent = await_steps()
rig.start(*words, "--out", "s3://bucket/night")
night = await_steps(urgent)
if not rig.CONTROL:
    storage.hook = slowly
resize = rig.attempt("resize", night, "--store", store, "--servers", 6, seconds=45)
if resize.code is not None:
    rig.conclude(
        resize.code, f"resize exited {resize.code}: {rig.last_line(resize.out or resize.err)}"
    )
withdrawal = rig.attempt("resize", night, "--store", store, "--servers", 3, seconds=15)
state = next(each["state"] for each in rig.ask("jobs", store) if each["job"] == night)
rig.conclude(
    state == "suspended",
    f"60 s after the request the job is {state}; withdrawing says: {rig.last_line(withdrawal.err)}",
)
