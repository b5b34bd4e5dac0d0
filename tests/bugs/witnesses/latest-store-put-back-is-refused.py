#!/usr/bin/python3
"""etcd goes down while a job trains, and is restored from an old backup. The job stops, and says to put
the latest store back. The operator does so, and repeats the command. The job must then go on with all
that it had saved.
--control: the old backup is never used.
"""

import os
import shutil
import time

import rig
from rig import chains

ROWS = 200_000
rig.begin(240)
rig.apply_brake()
etcd = rig.Etcd()
store = etcd.url
rig.agents(store, 1, "--roles", "master,worker", prefix="hub")
rig.agents(store, 3, "--roles", "server", prefix="machine")
words = ["train", *chains.write_night(ROWS), "--out", "model", "--store", store]
words += ["--workers", 2, "--step-rows", 20]
job = rig.start(*words)
chains.await_training(store)
etcd.save("backup.db")
time.sleep(6)
before = chains.await_training(store)

etcd.members[0].kill()
etcd.members[0].wait()
shutil.copytree("etcd0", "latest")
if not rig.CONTROL:
    etcd.restore("backup.db")
    rig.until(lambda: job.code is not None, 60, "the job to notice the restore")
    print("on the backup:", job.last)
    time.sleep(2)
    etcd.members[0].kill()
    etcd.members[0].wait()
shutil.rmtree("etcd0")
os.rename("latest", "etcd0")
etcd.start()

rig.release_brake()
for _ in range(2):
    job = rig.start(*words) if job.code is not None else job
    if job.wait(90) == 0:
        break
kept = job.code == 0 and rig.report("model")["model"]["job"]["id"] == before["job"]
rig.conclude(
    not (kept and chains.holds_each_row_once("model", ROWS)),
    f"{before['rows_trained']} rows were saved. On the latest store, train exited {job.code}: {job.last}",
)
