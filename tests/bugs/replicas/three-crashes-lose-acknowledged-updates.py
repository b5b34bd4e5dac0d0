#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""The three machines of a ring crash together without notice, and never return. Updates that they had
acknowledged since the last save point are gone, so a continuation trains those rows again.

--control: one machine crashes. Needs root and etcd.
"""

import rig
from rig.steady_jobs import await_saved, steady_job

folder = rig.begin(150)
worker, words = steady_job(rows=100_000)
cluster = rig.Machines(folder, ["master,worker"] + ["server"] * 6, worker)
options = ["--servers", 3, "--agents", 7, "--give-up-after", "10s", "--out", folder / "model"]
job = cluster.start(*words, *options)
await_saved(100)
before = cluster.await_steps(50)
ring = [cluster.box_at(server["host"]) for server in before["servers"]]
cluster.crash(ring[:1] if rig.CONTROL else ring)
rig.write("end", "")
job.wait(120) == 0 or rig.give_up(f"the job exited {job.returncode}")
again = sum(each["rows_trained_again"] for each in rig.report("model").get("continuations", []))
rig.conclude(again > 0, f"{again} acknowledged rows were trained again")
