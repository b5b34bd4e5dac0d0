#!/usr/bin/python3
"""Two of three servers' machines reboot, and are back within 7 s with their disks whole. If the cluster has
no spare machine, training goes on 2 s later. With two spares it stands still for 77 s more, while 160 MB
a shard are sent to them over links of 100 Mbit/s. The up-to-date disks stay idle. The time grows with the model.

Kind: hang
--control: the spare machines are gone before the reboots. Needs root, etcd and tc.
"""

import time

import rig

WORKER = """
import os, time, numpy, nightjar
task = nightjar.join()
few = task.route(0, numpy.arange(8, dtype=numpy.uint64))
while not task.retired and (task.redo(task.step) or not os.path.exists(os.environ["WORK"] + "/end")):
    task.pull([few]).wait()
    if task.step < 60:  # 160 MB for each shard.
        keys = task.route(0, numpy.arange(8000, dtype=numpy.uint64) + 8000 * task.step)
    else:
        keys = few
        time.sleep(0.03)
    task.push(keys, numpy.ones((len(keys), 256), numpy.float32))
    task.commit()
task.finish()
"""

folder = rig.begin(280)
rig.write("job.toml", '[[matrix]]\nname = "w"\nwidth = 256\n')
rig.write("worker.py", WORKER)
worker = ["/usr/bin/python3", folder / "worker.py"]
cluster = rig.Machines(folder, ["master,worker"] + ["server"] * 5, worker)
shape = ["--workers", 1, "--servers", 3, "--agents", 6]
cluster.start("run", folder / "job.toml", *shape, "--out", folder / "model")


def filled():
    now = cluster.status()
    return (
        now and now["tasks"] and rig.steps_of(now)[0] > 100 and not now["degraded_shards"] and now
    )


def hosts(status):
    return [server["host"] for server in status["servers"]]


before = hosts(rig.until(filled, 120, "the tables to fill", every=0.5))
for box in cluster.boxes:
    limit = ["tbf", "rate", "100mbit", "burst", "128kb", "latency", "30ms"]
    rig.call(*box.inside, "tc", "qdisc", "add", "dev", "eth0", "root", *limit)
rebooted = [cluster.box_at(host) for host in before[:2]]
if rig.CONTROL:
    for box in cluster.boxes[1:]:
        if box.ip not in before:
            box.crash()
    time.sleep(5)
for box in rebooted:
    box.crash()
time.sleep(5)
for box in rebooted:
    box.boot()
    time.sleep(2)

took = rig.seconds_until_all_advance(cluster.status, 100, by=50)
after = hosts(rig.until(cluster.status, 20, "the status"))
rig.conclude(
    took is None or took > 30,
    f"with both machines back and their disks whole, training went on after "
    f"{'over 100' if took is None else round(took)} s; the servers were on {before}, and are on {after}",
)
