#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""WRONG ANSWER. After a restore of etcd, the next night's `run` exits 0 without training.

A custom worker finds its own input, so the same `run` with --init as its --out trains each night.
etcd's backup is taken during one night's job, which then succeeds, and its command exits 0. etcd is
restored later, while the cluster is idle. The next night's command prints "Trained 100 rows" and "This
job finished while no command followed it", and exits 0. The model is still that of the night before.

It breaks docs/reference/jobs.md, by which such a `run` starts over "once a command has told of its
success", and exit code 0, which means that the night was trained.

The cause: only CurrentJob.unreported in the store says whether a command has told of a success, and
Submitter::ExamineRepeat in src/cli/submit/submit.cc believes it. MasterShell::AskOut in
src/cli/roles/master_shell.cc ends the revived job as a success, and leaves no sign of the restore.

The cure that I would try is to keep that fact beside the version in --out, or to have the command exit
with 4 or 2 if the store has learnt of the success only from --out.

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
