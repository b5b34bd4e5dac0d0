#!/usr/bin/python3
"""A job has trained all its rows, and is scoring held-out ones. Its ring's three machines get
notice, and their successors come later. It must make a last save point, so that no row is trained
again.

--control: the notice comes during training. Needs root and etcd.
"""

import os
import signal

import rig
from rig.steady_jobs import WORKER, await_saved, steady_job

SCORER = """
def score(rows):
    open(work + "/scoring", "w").close()
    while not os.path.exists(work + "/end"):
        task.pull([keys]).wait()
        time.sleep(0.1)
    return numpy.zeros(len(rows), dtype=numpy.float32)
task.finish(score)
"""

folder = rig.begin(200)
worker, words = steady_job(rows=30_000)
rig.write("worker.py", WORKER.replace("task.finish()", SCORER))
rig.write_rows("held.csv", ["click", "row"], ((n % 2, f"h{n}") for n in range(2000)))
roles, options = ["master,worker"] + ["server"] * 6, ["--cores", 4, "--drain-seconds", 10]
cluster = rig.Machines(folder, roles, worker, agent_options=options, boot=False)
ring, successors = cluster.boxes[1:4], cluster.boxes[4:]
for box in cluster.boxes[:4]:
    box.boot()
options = ["--servers", 3, "--agents", 4, "--give-up-after", "10s", "--eval", folder / "held.csv"]
job = cluster.start(*words, *options, "--out", folder / "model")
await_saved(100)
rig.CONTROL or rig.until(lambda: os.path.exists("scoring"), 60, "the scoring")
rig.signal_all([box.child.pid for box in ring], signal.SIGTERM)
rig.wait_for(lambda: not any(box.running() for box in ring), 12)
cluster.crash(ring)
rig.write("end", "")
for box in successors:
    box.boot()
job.wait(120) == 0 or rig.give_up(f"the job exited {job.returncode}")
again = sum(each["rows_trained_again"] for each in rig.report("model")["continuations"])
rig.conclude(again > 0, f"{again} of 30000 rows were trained again")
