#!/usr/bin/python3
"""A custom job with default options loses every replica of its shards, after over a minute of training.

Nightjar cannot know whether the worker may do steps twice, so the job fails. Once the user allows
that with --give-up-after, the job must go on from a save point, and not from its first step.

--control: the job has --give-up-after from the start. Needs root and etcd.
"""

import shutil

import rig

folder = rig.begin(200)
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(folder, ["master,worker"] + ["server"] * 3, worker)
words = ["run", toml, "--workers", 1, "--servers", 3, "--agents", 4, "--out", folder / "model"]
consent = ["--give-up-after", "10s"]
job = cluster.start(*words, *consent * rig.CONTROL)
cluster.await_steps(100)
if not rig.wait_for(lambda: (cluster.status() or {}).get("save_point"), 80, 1):
    rig.conclude(True, "the job has made no save point in 80 s")

ring = cluster.boxes[1:]
cluster.crash(ring)
for box in ring:
    shutil.rmtree(box.state / "servers")
    box.boot()
if not rig.CONTROL:
    if job.wait(60) != 1:
        rig.conclude(True, f"without its user's consent, the job exited {job.returncode}")
    cluster.start(*words, *consent, log="again.out")


def continuation():
    now = cluster.status()
    return now and now["continues"] and now["state"] == "running" and now


steps = rig.steps_of(rig.until(continuation, 60, "the continuation", 0.1))
rig.conclude(min(steps) < 500, f"the continuation began at step {steps}")
