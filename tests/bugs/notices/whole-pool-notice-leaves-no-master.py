#!/usr/bin/python3
"""A pool of spot machines is reclaimed, so all agents get notice together. Three of them may run
the master. One of those must stay, so that the job makes a last save point.

--control: only one agent may run the master, so it stays, and a save point keeps everything. Needs root and etcd.
"""

import signal

import rig
from rig.steady_jobs import await_saved, saved_times, steady_job

folder = rig.begin(200)
worker, words = steady_job(rows=100_000)
roles = ["master"] * 3 + ["server,worker"] * 3 + ["master,server,worker"] * 3
options = ["--cores", 4, "--drain-seconds", 12]
cluster = rig.Machines(folder, roles, worker, agent_options=options, boot=False)
pool, successors = cluster.boxes[2 * rig.CONTROL : 6], cluster.boxes[6:]
for box in pool:
    box.boot()
options = ["--servers", 3, "--agents", len(pool), "--give-up-after", "10s"]
job = cluster.start(*words, *options, "--out", folder / "model")
await_saved(200)
at_notice = 100 * len(saved_times())
rig.signal_all([box.child.pid for box in pool], signal.SIGTERM)
rig.wait_for(lambda: not any(box.running() for box in pool), 14)
cluster.crash(pool)
at_loss = 100 * len(saved_times())
rig.write("end", "")
for box in successors:
    box.boot()
job.wait(120) == 0 or rig.give_up(f"the job exited {job.returncode}")
kept = (rig.report("model")["continuations"][0]["save_point"] or {"rows": 0})["rows"]
rig.conclude(
    kept < at_notice,
    f"{at_notice} rows were acknowledged at the notice and {at_loss} at the loss; {kept} were kept",
)
