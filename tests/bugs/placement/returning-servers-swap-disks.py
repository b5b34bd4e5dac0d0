#!/usr/bin/python3
"""Two machines reboot with their disks whole, and the master gives each server the other's machine.

Three servers run on three machines, with 160 MB in each shard and links of 100 Mbit/s. The machines
of servers 0 and 1 reboot, and that of server 1 is back 3 s sooner. Both servers then start from
nothing, beside the other's up-to-date files. No task advances until every shard has been sent again.
That takes about 80 s, and grows with the model. If the machines return in the other order, it takes 2 s.
A `deep` job stood still for over 70 s in this way, after two machines had been silent for 3 to 5 s.

Kind: hang
--control: the same reboots, but the machine of server 0 is back first. Needs root, etcd and tc.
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
cluster = rig.Machines(folder, ["master,worker"] + ["server"] * 3, worker)
shape = ["--workers", 1, "--servers", 3, "--agents", 4]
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
for box in rebooted:
    box.crash()
time.sleep(5)
first, second = rebooted if rig.CONTROL else rebooted[::-1]
first.boot()
time.sleep(3)
second.boot()

took = rig.seconds_until_all_advance(cluster.status, 100, by=50)
after = hosts(rig.until(cluster.status, 20, "the status"))
rig.conclude(
    took is None or took > 30,
    f"with both machines back and their disks whole, training went on after "
    f"{'over 100' if took is None else round(took)} s; the servers were on {before}, and are on {after}",
)
