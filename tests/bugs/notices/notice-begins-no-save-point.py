#!/usr/bin/python3
"""A job keeps save points. All three of its servers' machines get notice, and their successors come
only after they have gone, as with a group of spot machines. The job must save before the notice
ends. The script allows the loss of what was trained after the notice.

--control: three more machines are there
before the notice. Needs root and etcd.
"""

import signal

import rig
from rig.steady_jobs import await_saved, steady_job

folder = rig.begin(200)
worker, words = steady_job(rows=300_000)
roles, options = ["master,worker"] + ["server"] * 6, ["--cores", 4, "--drain-seconds", 18]
cluster = rig.Machines(folder, roles, worker, agent_options=options, boot=False)
ring, successors = cluster.boxes[1:4], cluster.boxes[4:]
for box in cluster.boxes[:4]:
    box.boot()
options = ["--servers", 3, "--agents", 4, "--give-up-after", "10s", "--out", folder / "model"]
job = cluster.start(*words, *options)
await_saved(100)
for box in successors * rig.CONTROL:
    box.boot()
await_saved(400)
at_notice = rig.until(cluster.status, 10, "the status")["rows_trained"]
rig.signal_all([box.child.pid for box in ring], signal.SIGTERM)
rig.wait_for(lambda: not any(box.running() for box in ring), 20)
cluster.crash(ring)
at_loss = rig.until(cluster.status, 10, "the status")["rows_trained"]
for box in successors:
    box.boot()
rig.write("end", "")
job.wait(120) == 0 or rig.give_up(f"the job exited {job.returncode}")
again = sum(each["rows_trained_again"] for each in rig.report("model").get("continuations", []))
rig.conclude(
    again > at_loss - at_notice + at_notice / 2,
    f"{at_notice} rows were acknowledged at the notice and {at_loss} at the loss; {again} were trained again",
)
