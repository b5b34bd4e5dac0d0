#!/usr/bin/python3
"""A job's master is lost, and the next one runs on a machine that has come up before its share, so --out
is an empty folder there. The job then loses a ring. A sound machine for masters is idle, so the job
must go on, from a save point that was made after its first master was lost.

--control: every machine has its mount. Needs root and etcd.
"""

import time

import rig
from rig.fleets import Fleet

folder = rig.begin(250)
share = folder / "share"
share.mkdir()
fleet = Fleet(folder, ["master"] * 2 + ["server,worker"] * 6, boot=False)
first, late = fleet.boxes[:2]
if not rig.CONTROL:
    hide = f'mount -t tmpfs empty {share} && exec "$@"'
    late.words = ["unshare", "--mount", "sh", "-c", hide, "sh", *late.words]
for box in first, *fleet.boxes[2:]:
    box.boot()
words = ["share/model", "--servers", 3, "--give-up-after", "10s", "--save-every", "2s"]
job = fleet.submit(*words, "--agents", 7)
fleet.await_whole("share/model", 300)
early = fleet.await_whole("share/model")["save_point"]["number"]
late.boot()
time.sleep(2)
first.crash()
time.sleep(8)
first.boot()
time.sleep(12)
before = fleet.await_whole("share/model")
fleet.crash(fleet.servers_of(before))


def continuation():
    now = fleet.status_of("share/model")
    return now and now["continues"] and now["state"] == "running" and sum(rig.steps_of(now)) and now


rig.until(lambda: job.poll() is not None or continuation(), 100, "a continuation", 0.1)
said = rig.last_line((folder / "share-model.out").read_text())
rig.conclude(
    job.poll() or before["save_point"]["number"] <= early + 2,
    f"the master was on {before['master']['host']}; save point {early} was followed by "
    f"{before['save_point']['number']}; exit code {job.poll()}: ...{said[-130:]}",
)
