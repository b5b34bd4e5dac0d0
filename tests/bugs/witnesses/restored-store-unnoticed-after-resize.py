#!/usr/bin/python3
"""etcd is backed up while a job trains. The job is resized, trains on, and etcd is restored. The job must
stop and say why. The job from before the resize used to come back, find its disks empty, and get a
continuation, which dropped the saved training without a word.

--control leaves the resize out.
"""

import time

import rig
from rig import chains

rig.begin(200)
rig.apply_brake()
etcd = rig.Etcd()
store = etcd.url
rig.agents(store, 1, "--roles", "master,worker", prefix="hub")
rig.agents(store, 3, "--roles", "server", prefix="machine")
options = ["--out", "model", "--store", store, "--workers", 2, "--step-rows", 20]
job = rig.start("train", *chains.write_night(200_000), *options)
chains.await_training(store)
etcd.save("backup.db")
time.sleep(2)
if not rig.CONTROL:
    rig.must("resize", "--store", store, "--servers", 6)
time.sleep(8)
saved = chains.await_training(store)["rows_trained"]

etcd.restore("backup.db")
if rig.wait_for(lambda: job.code is not None, 30) and job.code != 0:
    rig.conclude(False, f"the job stopped: {job.last}")
rig.release_brake()
if job.wait(90) != 0:
    rig.conclude(False, f"the job stopped: {job.last}")
chain = rig.report("model")["continuations"]
told = [(each["cause"], each["save_point"], each["rows_trained_again"]) for each in chain]
rig.conclude(
    any(not each["resized"] for each in chain),
    f"{saved} rows were saved before the restore. train exited 0, and its report has {told}",
)
