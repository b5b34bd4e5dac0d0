#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""WRONG ANSWER. A restore of etcd makes the cluster publish a job that the operator had replaced.

A job starts on the wrong logs, and etcd's routine backup is taken. The operator replaces the job with
--fresh and the right logs. The first command exits 1: "another command replaced it". etcd is then
restored. The right job is stopped, as documented. But the replaced one comes back, finds its replicas
deleted, and gets a continuation, which trains the wrong logs from their first row and publishes them.
No command is running by then, and both have exited 1. Scorers take up that model.

It breaks docs/reference/recovery.md: "A store that was restored from a backup stops the job, and
cannot resume it". It also breaks --fresh, which "at once replaces a job with the same owner and
--out". Before there were continuations, the revived job could only fail for want of its replicas.

The cause: PutFirst in src/cluster/records/earlier_jobs.cc ends the replaced job only in the store,
and unlike `cancel` leaves no note in --out. StateFolder::RemoveSpentJobs then deletes its store marks
with its replicas. So the revived master sees three empty disks and no witness of the restore, and
takes that for a lost shard. The later job's folders, which the store does not know, lie beside them.

The cure that I would try is to write the note of a cancellation whenever a job is replaced or
discarded, and to have a master read it before it starts a continuation. An agent that holds
replicas of a job that is newer than the store's newest could also tell every master of the restore.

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
