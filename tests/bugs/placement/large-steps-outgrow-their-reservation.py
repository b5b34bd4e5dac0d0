#!/usr/bin/python3
"""An `lr` worker with steps of 524,288 Criteo rows uses 280 MiB, but was accepted for a machine that
offers 250. The job must be refused.
--control: the machines offer 400 MiB, and the job must train."""

import rig

rig.must("generate", "clicks", "--out", "g", "--rows", 40000, "--test-rows", 2000)
store = rig.Etcd().url
rig.agents(store, 3, "--memory", (400 if rig.CONTROL else 250) << 20)
command = ["train", "--data", "g/train", "--format", "criteo", "--weights", 100000]
command += ["--out", "model", "--store", store, "--accept", "all", "--servers", 3, "--agents", 3]
job = rig.start(*command, "--step-rows", 524288, "--workers", 3)
rig.until(lambda: job.code is not None, 120, "the command's end")
is_right = job.code == 0 if rig.CONTROL else job.code != 0 and "have memory for" in job.last
rig.conclude(not is_right, f"train exited {job.code}: {job.last}")
