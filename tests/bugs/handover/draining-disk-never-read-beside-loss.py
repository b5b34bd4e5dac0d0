#!/usr/bin/python3
"""A job has two replicas. One machine is lost, and the other is told to drain and its server is killed.
That agent stays, with a whole disk and the note that proves it. Nothing reads them, so the job stands
still, and the drain ends by taking the only copy away.

The lost server still counts as the primary, so the successor starts empty on another machine, and
no disk is claimed. Without the note's proof the lost server is never given up.

Kind: lost work
--control: the machine does not drain.
"""

import signal

import rig

folder = rig.begin(400)
toml, worker = rig.ticking_job(folder)
options = "--cores", 4, "--drain-seconds", 300
cluster = rig.Machines(folder, ["master,worker"] + ["server"] * 4, worker, agent_options=options)
shape = "--workers 1 --servers 2 --agents 5".split()
cluster.start("run", toml, *shape, "--out", folder / "model")
rig.seconds_until_all_advance(cluster.status, 100, by=30) or rig.give_up("the job did not start")

lost, killed = rig.until(cluster.status, 40, "status")["servers"]
draining = cluster.box_at(killed["host"])
cluster.box_at(lost["host"]).crash()
if not rig.CONTROL:
    draining.child.send_signal(signal.SIGTERM)
    rig.until(lambda: "draining" in (folder / f"{draining.name}.out").read_text(), 10, "the drain")
rig.signal_all([killed["pid"]], signal.SIGKILL)

took = rig.seconds_until_all_advance(cluster.status, 45, by=100)
status = rig.until(cluster.status, 40, "status")
rig.conclude(
    took is None,
    f"seconds until it went on: {took}; its agent runs: {draining.running()}; {status['explanation']!r}",
)
