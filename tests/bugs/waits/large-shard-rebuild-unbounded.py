#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""A shard that is down to one replica commits nothing until it is copied, however long that takes.

Two servers hold 48 MB, their links carry 8 Mbit/s, and one is lost beside a spare machine. That
stands for 60 GB at 10 Gbit/s. Every task must go on within 30 s.

--control: the links stay quick. Needs root, etcd and tc.
"""

import rig

WORKER = """
import time, numpy, nightjar
task = nightjar.join()
few, every = (task.route(0, numpy.arange(n, dtype=numpy.uint64)) for n in (8, 48000))
while True:
    task.pull([few]).wait()
    keys = every if task.step == 0 else few
    time.sleep(0.03)
    task.push(keys, numpy.random.rand(len(keys), 256))
    task.commit()
"""

folder = rig.begin(200)
rig.write("job.toml", '[[matrix]]\nname = "w"\nsize = 48000\nwidth = 256\n')
rig.write("worker.py", WORKER)
worker = ["/usr/bin/python3", folder / "worker.py"]
cluster = rig.Machines(folder, ["master,worker"] + ["server"] * 3, worker)
shape = ["--workers", 1, "--servers", 2, "--agents", 4]
cluster.start("run", folder / "job.toml", *shape, "--out", folder / "model")
rig.seconds_until_all_advance(cluster.status, 100, by=20) or rig.give_up("the job did not start")
status = rig.until(cluster.status, 20, "the status")
for box in [] if rig.CONTROL else cluster.boxes[1:]:
    limit = ["tbf", "rate", "8mbit", "burst", "64kb", "latency", "30ms"]
    rig.call(*box.inside, "tc", "qdisc", "add", "dev", "eth0", "root", *limit)
cluster.box_at(status["servers"][1]["host"]).crash()
took = rig.seconds_until_all_advance(cluster.status, 30, by=20)
rig.conclude(took is None, f"training went on within 30 s of the loss: {took is not None}")
