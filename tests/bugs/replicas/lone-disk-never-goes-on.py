#!/usr/bin/python3
"""A job with two servers loses power, and one of their machines never returns. The other's disk holds every update,
so the job should go on within 30 s.

--control: both return. Needs root and etcd.
"""

import rig

folder = rig.begin(120)
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(folder, ["master,worker"] + ["server"] * 3, worker)
cluster.start(
    "run",
    toml,
    "--workers=1",
    "--servers=2",
    "--agents=4",
    "--give-up-after=10s",
    "--out",
    folder / "model",
)
away = cluster.box_at(cluster.await_steps(20)["servers"][0]["host"])
cluster.crash(cluster.boxes)
for box in cluster.boxes:
    if box is not away or rig.CONTROL:
        box.boot()
took = rig.seconds_until_all_advance(cluster.status, 30, by=100)
rig.conclude(took is None, f"seconds until the task went on: {took}")
