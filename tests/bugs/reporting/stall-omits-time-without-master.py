#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""UNTRUE STATEMENT. All machines of a job lose power for 20 s, and come back with their disks. Training
stands for over 20 s, but the report's `longest_stall_seconds` says next to nothing, as do `status` and the
metric. An operator who holds the job to the 30 s of the fifth promise is told that all was well.

It breaks the promise of docs/reference/watching.md that the field says "what failures cost". The known
issues except only the loading after a resize.

The cause is in Chronicle::Update (src/core/master/reporting/status.cc), which measures a stall from
`advanced_`. That lives only in one master's memory, so a new master starts without it. The workers time
their own waits, but those who waited were lost too.

The cure to try is to save the job's second of its last advance with the summary, and to measure from there
under a new master, unless the job was suspended or interrupted meanwhile.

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
