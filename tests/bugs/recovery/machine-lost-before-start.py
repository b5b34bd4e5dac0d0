#!/usr/bin/python3
"""One of three machines dies just before a job is submitted. The job never starts, though two replicas of every shard fit.

--control: the machine dies just after the job has started instead. Needs root and etcd.
"""

import subprocess
import sys
import time

import rig

patience = 400 if "--wait" in sys.argv else 45 if "--silently" in sys.argv else 90
folder, control = rig.begin(patience + 70), "--control" in sys.argv
rig.call(rig.NIGHTJAR, "generate", "clicks", "--rows", 400000, "--out", folder / "logs")
silently = "--silently" in sys.argv
# `train` calls on the delegates, and so would notice that one of them is gone.
last = "server,worker" if silently else "master,server,worker"
cluster = rig.Machines(folder, ["master,server,worker"] * 2 + [last])


def listed():
    return subprocess.run(
        [rig.NIGHTJAR, "agents", "--store", cluster.store],
        env=cluster.env,
        capture_output=True,
        text=True,
    ).stdout


rig.wait_for(lambda: all(box.ip in listed() for box in cluster.boxes), 30, 0.3) or rig.give_up(
    "the agents did not register"
)
if not control:
    if silently:  # No connection is closed, as when it loses power.
        rig.call("ip", "link", "set", f"p{cluster.boxes[2].number}", "down")
    cluster.boxes[2].crash()
    time.sleep(0 if silently else 3)
began = rig.clock()
job = cluster.start(
    "train",
    "--data",
    folder / "logs/train",
    "--format",
    "criteo",
    "--epochs",
    3,
    "--out",
    folder / "model",
)
if control:
    rig.wait_for(
        lambda: (s := cluster.status()) and all(x["pid"] for x in s["servers"]), 30, 0.01
    ) or rig.give_up("the job did not start")
    cluster.boxes[2].crash()
if rig.wait_for(lambda: job.poll() is not None, patience):
    rig.conclude(
        False,
        f"train ended with exit code {job.poll()} after {rig.clock() - began:.0f} s: {(folder / 'train.out').read_text().splitlines()[-1]}",
    )
status = cluster.status() or rig.give_up("no status")
rig.conclude(
    status["rows_trained"] == 0,
    f"after {patience} s the job is {status['state']} with {status['rows_trained']} rows trained; status says {status['explanation']!r}",
)
