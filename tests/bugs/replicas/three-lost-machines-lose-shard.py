#!/usr/bin/python3
"""The three machines that hold a shard are lost for good, as when a fifth of a large cluster is preempted. Others have
room, so the job should go on within 30 s.

--control: one is lost. Needs root and etcd.
"""

import rig

folder = rig.begin(120)
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(folder, ["master,worker"] + ["server"] * 6, worker)
cluster.start(
    "run",
    toml,
    "--workers=1",
    "--servers=3",
    "--agents=7",
    "--give-up-after=10s",
    "--out",
    folder / "model",
)
holders = [cluster.box_at(server["host"]) for server in cluster.await_steps(20)["servers"]]
cluster.crash(holders[:1] if rig.CONTROL else holders)
took = rig.seconds_until_all_advance(cluster.status, 30, by=100)
rig.conclude(took is None, f"seconds until the task went on: {took}")
