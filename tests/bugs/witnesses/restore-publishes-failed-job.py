#!/usr/bin/python3
"""etcd is backed up while a job trains. The job then fails, and its command exits 1. The machines of its
servers are replaced by empty ones, and etcd is restored. The job must publish nothing. It used to come
back without a witness of the restore, get a continuation, and publish.

--control: the backup is taken after the failure."""

import os
import time

import rig
from rig import restores

WORKER = """
import os, time, nightjar
task = nightjar.join()
while not os.path.exists("FOLDER/finish"):
    if os.path.exists("FOLDER/fail"):
        task.fail("the night is bad")
    task.push(task.route(0, [1]), [1])
    task.commit(nightjar.StepSummary(task.position, task.position, rows=1))
    time.sleep(0.04)
task.finish()
"""

folder = rig.begin(150)
rig.write("job.toml", rig.COUNTER)
rig.write("worker.py", WORKER.replace("FOLDER", str(folder)))
etcd = rig.Etcd()
store = etcd.url
program = ["--", "/usr/bin/python3", rig.path("worker.py")]
rig.agents(store, 1, "--roles", "master,worker", *program, prefix="hub")
servers = rig.agents(store, 3, "--roles", "server", prefix="old")
options = ["--workers", 1, "--agents", 4, "--give-up-after", "10s", "--save-every", "never"]
command = rig.start("run", "job.toml", "--out", "model", "--store", store, *options)
restores.await_training(store)
if not rig.CONTROL:
    etcd.save("backup.db")
rig.write("fail", "")
if command.wait(60) != 1:
    rig.give_up(f"the job did not fail: {command.last}")
os.rename("fail", "finish")
time.sleep(3)
if rig.CONTROL:
    etcd.save("backup.db")
restores.power_off(servers)
rig.agents(store, 3, "--roles", "server", prefix="new")

etcd.restore("backup.db")
restores.await_rest(store, 90)
now = restores.status(store)
rig.conclude(rig.report("model"), f"the job has {now.get('state')}: {now.get('explanation')}")
