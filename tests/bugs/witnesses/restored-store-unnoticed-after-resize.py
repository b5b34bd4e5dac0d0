#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""LOSS: a store that is restored to before a resize goes unnoticed, and saved training is dropped.

etcd is backed up while a job trains. The job is resized, trains on, and etcd is restored. Nothing
stops. The agents end the resized job, although all its replicas are sound, and bring the earlier one
back. That finds its own disks empty, and is continued from an old save point or from the beginning.
`train` follows it and exits 0. The report has no resize, blames lost copies, and counts only a
fraction of the rows that were trained again. In the control there is no resize, and the same restore
stops the job and says why.

It breaks docs/reference/recovery.md: "A store that was restored from a backup stops the job". So
acknowledged updates are dropped with no word to the operator, and a custom worker repeats its steps
unannounced. It also breaks the report's `rows_trained_again`. Any continuation hides a restore alike.

The cause: the only witness of a restore is the store mark, which KeepStoreMark in
src/cluster/store/store_mark.cc keeps in the folder of one job's replicas. StartContinuation in
src/cluster/records/continuations.cc discards the earlier job, so its marks go with its replicas. The
marks of the later job lie under an id that the restored store does not know, and nobody shows them.

The cure that I would try is to keep the mark under the chain's first id, with the id of the job that
made it, and to have a master fail as outdated when an agent shows the mark of a later job.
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
