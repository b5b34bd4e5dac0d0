#!/usr/bin/python3
"""A job has two replicas. One server is stopped and never continued, and the other's machine is lost.
The stopped one has a whole disk and a living agent, but the job waited without end.

Kind: hang
--control: the stopped server is then killed.
"""

import signal

import rig

folder = rig.begin(300)
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(folder, ["master,worker"] + ["server"] * 3, worker)
cluster.start("run", toml, *"--workers 1 --servers 2 --agents 4".split(), "--out", folder / "model")
rig.seconds_until_all_advance(cluster.status, 100, by=30) or rig.give_up("the job did not start")

lost, stopped = rig.until(cluster.status, 40, "status")["servers"]
rig.signal_all([stopped["pid"]], signal.SIGSTOP)
cluster.box_at(lost["host"]).crash()
if rig.CONTROL:
    rig.signal_all([stopped["pid"]], signal.SIGKILL)

took = rig.seconds_until_all_advance(cluster.status, 35, by=100)
status = rig.until(cluster.status, 40, "status")
rig.conclude(took is None, f"seconds until it went on: {took}; {status['explanation']!r}")
