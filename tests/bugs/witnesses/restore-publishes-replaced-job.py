#!/usr/bin/python3
"""A job starts on the wrong logs, and etcd is backed up. The operator replaces the job with --fresh, and
etcd is then restored. The replaced job must publish nothing. It used to come back, get a continuation
for its deleted replicas, and publish a model of the wrong logs.

--control: the backup is taken after the replacement."""

import time

import rig
from rig import restores

rig.begin(200)
rig.apply_brake()
etcd = rig.Etcd()
store = etcd.url
rig.agents(store, 3)
wrong = rig.start(*restores.night("wrong", 60000, store))
first = restores.await_training(store)["job"]
if not rig.CONTROL:
    etcd.save("backup.db")
    time.sleep(2)
right = rig.start(*restores.night("right", 50000, store), "--fresh")
restores.await_training(store, other_than=first)
if rig.CONTROL:
    etcd.save("backup.db")
if wrong.wait(30) == 0:
    rig.give_up("the first job ended too soon")
time.sleep(3)

etcd.restore("backup.db")
time.sleep(5)
rig.release_brake()
right.wait(60)
restores.await_rest(store)
report = rig.report("model")
rig.conclude(
    report and report["model"]["job"]["id"] == first,
    f"the commands exited {wrong.code} ({wrong.last}) and {right.code}, and --out has "
    + (
        f"a model of {report['inputs']['data']}, {rig.rows('model')} rows" if report else "no model"
    ),
)
