#!/usr/bin/python3
"""All machines of a job lose power for 20 s, and come back with their disks. The report's
`longest_stall_seconds` must cover that time, although no master or worker lived through it.

--control: only the servers' machines lose power. Needs root and etcd.
"""

import time

import rig
from rig.steady_jobs import await_saved, longest_gap, steady_job

folder = rig.begin(200)
worker, words = steady_job(rows=100_000)
cluster = rig.Machines(folder, ["master,worker"] + ["server"] * 3, worker)
job = cluster.start(*words, "--servers", 3, "--agents", 4, "--out", folder / "model")
await_saved(200)
lost = cluster.boxes[1:] if rig.CONTROL else cluster.boxes
cluster.crash(lost)
time.sleep(20)
for box in lost:
    box.boot()
await_saved(100)
rig.write("end", "")
job.wait(90) == 0 or rig.give_up(f"the job exited {job.returncode}")
said, stood = rig.report("model")["longest_stall_seconds"], longest_gap()
rig.conclude(
    said < stood - 6, f"no step was saved for {stood:.1f} s, and the report says {said:.1f}"
)
