#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""STALL. After a restore of etcd, every later `--only-new` run exits 1 and trains nothing.

etcd is restored while an hourly job trains, which stops that job, as documented. Each following hour's
run then chooses that job's files, prints "Resuming job", and fails at once: "the store is older than
the servers' state; restore the newest store, or start a new job". The new hours are never reached,
until somebody runs the cron line once with --fresh, which the message does not name. `nightjar jobs`
lists the job as resumable all along. A nightly series recovers by itself with its next night.

It breaks docs/reference/growing-folders.md, by which a run deals with an unfinished job and then trains
the rest, and the list of jobs contradicts docs/reference/recovery.md: a restored store "cannot resume" it.

The cause: Submitter::ExamineRepeat and MustStartOver in src/cli/submit/submit.cc resume any failed job
whose replicas are kept, and never look at MasterState.outdated, which says that it must never be resumed.
TrainNewFiles in src/cli/commands/train_new_files.cc stops at that failure.

The cure that I would try is to start such a job over, and to list it as not resumable.

--control: the job is cancelled, and etcd is not restored."""

import os
import time

import rig
from rig import restores


def deliver(hour):
    name = f"logs/hour{hour}.csv"
    rig.write_rows(name, ["click", "row"], ((n % 2, f"h{hour}r{n}") for n in range(40000)))
    os.utime(name, (time.time() - 3600,) * 2)


rig.begin(200)
rig.apply_brake()
etcd = rig.Etcd()
store = etcd.url
rig.agents(store, 3)
reading = [
    "--data",
    "logs",
    "--only-new",
    "--format",
    "csv",
    "--label",
    "click",
    "--model",
    "count",
]
where = ["--init", "model", "--out", "model", "--store", store, "--workers", 2, "--step-rows", 20]
deliver(0)
first = rig.start("train", *reading, *where)
restores.await_training(store)
etcd.save("backup.db")
time.sleep(2)
rig.must("cancel", "--store", store) if rig.CONTROL else etcd.restore("backup.db")
if first.wait(60) == 0:
    rig.give_up("the job ended too soon")
rig.release_brake()

for hour in (1, 2, 3):
    deliver(hour)
    done = rig.run("train", *reading, *where)
    if done.code == 0:
        rig.conclude(
            rig.rows("model") != 40000 * (hour + 1), f"the model has {rig.rows('model')} rows"
        )
listed = rig.last_line(rig.must("jobs", "--all", "--store", store).out).split()[1:3]
rig.conclude(
    True, f"three more runs exited {done.code}, the job is listed as {listed}: {done.last}"
)
