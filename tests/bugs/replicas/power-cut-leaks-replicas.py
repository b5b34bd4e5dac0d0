#!/usr/bin/python3
"""A machine loses power early in a job, and returns some jobs later. It keeps the replicas for ever.

--control syncs its disk before the cut. Needs root, a loop device and etcd.
"""

import subprocess
import sys
import time

import rig

folder = rig.begin(120)
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(folder, ["master,server,worker"] * 4, worker, boot=False)
for box in cluster.boxes:
    box.state.mkdir()
    rig.call("truncate", "-s", "256M", f"{box.state}.disk")
    rig.call("mkfs.ext4", "-q", f"{box.state}.disk")
    rig.call("mount", "-o", "loop", f"{box.state}.disk", box.state)
    box.boot()


def start(agents):
    shape = ["--workers", 2, "--servers", 3, "--agents", agents]
    return cluster.start("run", toml, *shape, "--out", folder / "model")


def succeed(job):
    if job.wait(40) != 0:
        rig.give_up("a job failed: " + (folder / "train.out").read_text()[-300:])


job = start(4)
status = rig.wait_for(
    lambda: (s := cluster.status()) and s["tasks"] and min(rig.steps_of(s)) > 20 and s, 25
) or rig.give_up("the job did not start")
box = cluster.box_at(status["servers"][0]["host"])
(replicas,) = box.state.glob("servers/*")
box.crash()
time.sleep(0.3)
if "--control" in sys.argv:
    rig.call("sync", "-f", box.state)
rig.call("cp", "--sparse=always", f"{box.state}.disk", folder / "after")  # What the disk holds.
rig.wait_for(lambda: subprocess.run(["umount", box.state]).returncode == 0, 10)
rig.call("mount", "-o", "loop", folder / "after", box.state)

(folder / "end").touch()
succeed(job)
for _ in range(3):  # The cluster remembers its latest few jobs.
    succeed(start(3))
box.boot()
succeed(start(4))
gone = rig.wait_for(lambda: not replicas.exists(), 10)
rig.conclude(
    not gone, f"four jobs later, the first job's replicas are {'gone' if gone else 'kept'}"
)
