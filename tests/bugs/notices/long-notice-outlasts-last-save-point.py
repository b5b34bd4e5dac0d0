#!/usr/bin/python3
"""A ring's three machines get 45 s of notice, and no other has room. The last save point must have
every step that was acknowledged until they went.

--control: --drain-seconds 20. Needs root and etcd.
"""

import signal

import rig
from rig.steady_jobs import await_saved, saved_times, steady_job

folder = rig.begin(200)
worker, words = steady_job(rows=200_000)
notice = 20 if rig.CONTROL else 45
roles, options = ["master,worker"] + ["server"] * 6, ["--cores", 4, "--drain-seconds", notice]
cluster = rig.Machines(folder, roles, worker, agent_options=options, boot=False)
ring, successors = cluster.boxes[1:4], cluster.boxes[4:]
for box in cluster.boxes[:4]:
    box.boot()
options = ["--servers", 3, "--agents", 4, "--give-up-after", "10s", "--out", folder / "model"]
job = cluster.start(*words, *options)
await_saved(100)
rig.signal_all([box.child.pid for box in ring], signal.SIGTERM)
rig.wait_for(lambda: not any(box.running() for box in ring), notice + 2)
cluster.crash(ring)
at_loss = 100 * len(saved_times())
rig.write("end", "")
for box in successors:
    box.boot()
job.wait(120) == 0 or rig.give_up(f"the job exited {job.returncode}")
kept = (rig.report("model")["continuations"][0]["save_point"] or {"rows": 0})["rows"]
rig.conclude(kept < at_loss, f"{at_loss} rows were acknowledged, and {kept} were kept")
