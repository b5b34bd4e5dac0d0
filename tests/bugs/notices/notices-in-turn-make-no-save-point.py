#!/usr/bin/python3
"""A ring's three spot machines are reclaimed one after another, each with its notice, and their
successors come later. The last machine can commit nothing alone, but must still make a save point.

--control: the three notices come together. Needs root and etcd.
"""

import signal

import rig
from rig.steady_jobs import await_saved, saved_times, steady_job

folder = rig.begin(200)
worker, words = steady_job(rows=200_000)
roles, options = ["master,worker"] + ["server"] * 6, ["--cores", 4, "--drain-seconds", 10]
cluster = rig.Machines(folder, roles, worker, agent_options=options, boot=False)
ring, successors = cluster.boxes[1:4], cluster.boxes[4:]
for box in cluster.boxes[:4]:
    box.boot()
options = ["--servers", 3, "--agents", 4, "--give-up-after", "10s", "--out", folder / "model"]
job = cluster.start(*words, *options)
await_saved(100)
for wave in [ring] if rig.CONTROL else [[box] for box in ring]:
    rig.signal_all([box.child.pid for box in wave], signal.SIGTERM)
    rig.wait_for(lambda: not any(box.running() for box in wave), 12)  # noqa: B023
    cluster.crash(wave)
at_loss = 100 * len(saved_times())
rig.write("end", "")
for box in successors:
    box.boot()
job.wait(120) == 0 or rig.give_up(f"the job exited {job.returncode}")
kept = (rig.report("model")["continuations"][0]["save_point"] or {"rows": 0})["rows"]
rig.conclude(kept < at_loss / 2, f"{at_loss} rows were acknowledged, and {kept} were kept")
