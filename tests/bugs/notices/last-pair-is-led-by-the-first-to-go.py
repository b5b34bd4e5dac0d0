#!/usr/bin/python3
"""A job's two machines for servers get 35 s of notice each, 30 s apart. Their successors come later.

The job must make a last save point, so that no row is trained again (liveness.md, Draining). The
server with the higher number goes first. In the control the notices come in the other order.
"""

import signal
import time

import rig
from rig.steady_jobs import await_saved, steady_job

folder = rig.begin(300)
worker, words = steady_job(rows=300_000)
roles, options = ["master,worker"] + ["server"] * 4, ["--cores", 4, "--drain-seconds", 35]
cluster = rig.Machines(folder, roles, worker, agent_options=options, boot=False)
for box in cluster.boxes[:3]:
    box.boot()
options = ["--servers", 2, "--agents", 3, "--give-up-after", "10s", "--out", folder / "model"]
job = cluster.start(*words, *options)
await_saved(20)
pair = [cluster.box_at(each["host"]) for each in rig.until(cluster.status, 20, "status")["servers"]]
first, second = pair if rig.CONTROL else pair[::-1]
first.child.send_signal(signal.SIGTERM)
time.sleep(30)
second.child.send_signal(signal.SIGTERM)
rig.wait_for(lambda: not second.running(), 37)
cluster.crash(pair)
at_loss = rig.until(cluster.status, 10, "the status")["rows_trained"]
rig.write("end", "")
for box in cluster.boxes[3:]:
    box.boot()
job.wait(150) == 0 or rig.give_up(f"the job exited {job.returncode}")
again = sum(each["rows_trained_again"] for each in rig.report("model")["continuations"])
rig.conclude(again > 0, f"{again} of {at_loss} acknowledged rows were trained again")
