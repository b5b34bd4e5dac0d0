#!/usr/bin/python3
"""A pool is preempted with 35 s of notice: the only machine for masters first, and the ring 28 s later.

No row must be trained again (liveness.md, Draining). In the control all notices come together.
"""

import signal
import time

import rig
from rig.steady_jobs import await_saved, steady_job

folder = rig.begin(300)
worker, words = steady_job(rows=300_000)
roles, options = (["master,worker"] + ["server"] * 3) * 2, ["--cores", 4, "--drain-seconds", 35]
cluster = rig.Machines(folder, roles, worker, agent_options=options, boot=False)
hub, *ring = pool = cluster.boxes[:4]
for box in pool:
    box.boot()
options = ["--servers", 3, "--agents", 4, "--give-up-after", "10s", "--out", folder / "model"]
job = cluster.start(*words, *options)
await_saved(100)
hub.child.send_signal(signal.SIGTERM)
time.sleep(0 if rig.CONTROL else 28)
rig.signal_all([box.child.pid for box in ring], signal.SIGTERM)
rig.wait_for(lambda: not any(box.running() for box in pool), 37)
cluster.crash(pool)
rig.write("end", "")
for box in cluster.boxes[4:]:
    box.boot()
job.wait(150) == 0 or rig.give_up(f"the job exited {job.returncode}")
again = sum(each["rows_trained_again"] for each in rig.report("model")["continuations"])
rig.conclude(again > 0, f"{again} acknowledged rows were trained again")
