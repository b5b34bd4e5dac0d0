#!/usr/bin/python3
"""The same `run`, with --init as its --out, trains each night. etcd is backed up during one night's job,
and restored after that job's command has exited 0. The next night's command must train. It used to
print the earlier night's result, and exit 0.

--control: the backup is taken after the job has ended."""

import time

import rig
from rig import restores

WORKER = """
import time, nightjar
task = nightjar.join()
while task.step < 100:
    task.push(task.route(0, [1]), [1])
    task.commit(nightjar.StepSummary(task.position, task.position, rows=1))
    time.sleep(0.04)
task.finish()
"""

rig.begin(200)
rig.write("job.toml", rig.COUNTER)
rig.write("worker.py", WORKER)
etcd = rig.Etcd()
store = etcd.url
rig.agents(store, 3, "--", "/usr/bin/python3", rig.path("worker.py"))
night = ["run", "job.toml", "--workers", 1, "--init", "model", "--out", "model", "--store", store]
rig.must(*night)
second = rig.start(*night)
restores.await_training(store)
if not rig.CONTROL:
    etcd.save("backup.db")
if second.wait(60) != 0:
    rig.give_up(second.last)
time.sleep(2)
if rig.CONTROL:
    etcd.save("backup.db")
etcd.restore("backup.db")
restores.await_rest(store)

third = rig.run(*night)
steps = rig.counts("model").total()
rig.conclude(
    third.code == 0 and steps != 300,
    f"the third night exited {third.code}, and the model has {steps} steps: {third.last}",
)
