#!/usr/bin/python3
"""etcd is restored while an hourly `--only-new` job trains, which stops that job. A later run must train
its files and the new ones. Every run used to resume the stopped job, and fail at once.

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
