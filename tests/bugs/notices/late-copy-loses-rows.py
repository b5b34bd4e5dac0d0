#!/usr/bin/python3
"""All three machines of a ring get 20 s of notice, beside three idle ones. The links between servers are so
slow that no copy can be done in time. The job must pause and save, so that no row is trained again.

--control: the links stay quick. Needs root, etcd and tc.
"""

import signal

import rig
from rig.steady_jobs import await_saved, limit_link, steady_job

folder = rig.begin(250)
worker, words = steady_job(rows=300_000, width=4000)
roles, options = ["master,worker"] + ["server"] * 6, ["--cores", 4, "--drain-seconds", 20]
cluster = rig.Machines(folder, roles, worker, agent_options=options, boot=False)
ring, successors = cluster.boxes[1:4], cluster.boxes[4:]
for box in cluster.boxes[:4]:
    box.boot()
options = ["--servers", 3, "--agents", 4, "--give-up-after", "10s", "--out", folder / "model"]
job = cluster.start(*words, *options)
await_saved(20)
for box in successors:
    box.boot()
    if not rig.CONTROL:
        limit_link(box, "4mbit")
await_saved(40)
rig.signal_all([box.child.pid for box in ring], signal.SIGTERM)
rig.wait_for(lambda: not any(box.running() for box in ring), 22)
cluster.crash(ring)
at_loss = rig.until(cluster.status, 10, "the status")["rows_trained"]
for box in successors:
    limit_link(box, "10gbit")
rig.write("end", "")
job.wait(150) == 0 or rig.give_up(f"the job exited {job.returncode}")
continuations = rig.report("model").get("continuations", [])
rig.CONTROL or continuations or rig.give_up("a copy was done in time")
again = sum(each["rows_trained_again"] for each in continuations)
rig.conclude(again > 0, f"{again} of {at_loss} acknowledged rows were trained again")
