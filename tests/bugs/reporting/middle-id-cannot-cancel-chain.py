#!/usr/bin/python3
"""`cancel` must take any id of a running chain, even once the cluster has forgotten that job.

A job is resized twice, so its chain has three ids. Two short jobs then run on the same cluster, and
`cancel` is given the second id. In the control no other job starts.
"""

import rig
from rig import chains

rig.begin(200)
rig.apply_brake()
store = rig.Etcd().url
rig.agents(store, 8)
options = ["--store", store, "--workers", 2, "--servers", 3]
job = rig.start("train", *chains.write_night(400_000), *options, "--step-rows", 20, "--out", "long")
chains.await_training(store)
middle = rig.must("resize", "--store", store, "--servers", 4).out.split()[1]
rig.must("resize", "--store", store, "--servers", 3)
for number in range(0 if rig.CONTROL else 2):
    rig.must(*rig.counted(number, f"short{number}", *options))
if job.code is not None:
    rig.give_up("the long job has ended")

cancel = rig.run("cancel", middle, "--store", store)
ended = rig.wait_for(lambda: job.code is not None, 10)
rig.conclude(
    cancel.code != 0 or not ended,
    f"cancel exited {cancel.code} ({rig.last_line(cancel.text)}), and train's exit code is {job.code}",
)
