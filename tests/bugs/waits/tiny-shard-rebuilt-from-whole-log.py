#!/usr/bin/python3
"""One lost machine stops a job with a model of 4 MB for 45 s, while 500 MB of old log are sent.

The job has two servers, a spare machine, and links of 100 Mbit/s. Its worker has updated the same 4 MB
125 times, so each shard's log is just under the default --snapshot-bytes. One server's machine is lost.
The manual says that a shard with one replica then waits "as long as sending the shard", which is 0.3 s
for both. Instead the primary sends every step since its last checkpoint, and no task advances meanwhile.
This is not the known time for a large shard: any model has such a log, however small it is.
Three replicas take the same path when two are lost.

--control: the same model and loss, but after 2 large steps, so the log is short. Needs root, etcd and tc.
"""

import time

import rig

WORKER = f"""
import os, time, numpy, nightjar
task = nightjar.join()
few, every = (task.route(0, numpy.arange(n, dtype=numpy.uint64)) for n in (8, 4000))
while not task.retired and (task.redo(task.step) or not os.path.exists(os.environ["WORK"] + "/end")):
    task.pull([few]).wait()
    keys = every if task.step < {2 if rig.CONTROL else 125} else few
    time.sleep(0.03)
    task.push(keys, numpy.ones((len(keys), 256), numpy.float32))
    task.commit()
task.finish()
"""

folder = rig.begin(280)
rig.write("job.toml", '[[matrix]]\nname = "w"\nsize = 4000\nwidth = 256\n')
rig.write("worker.py", WORKER)
worker = ["/usr/bin/python3", folder / "worker.py"]
cluster = rig.Machines(folder, ["master,worker"] + ["server"] * 3, worker)
shape = ["--workers", 1, "--servers", 2, "--agents", 4]
cluster.start("run", folder / "job.toml", *shape, "--out", folder / "model")


def trained():
    now = cluster.status()
    return (
        now and now["tasks"] and rig.steps_of(now)[0] > 150 and not now["degraded_shards"] and now
    )


status = rig.until(trained, 120, "training", every=0.5)
for box in cluster.boxes:
    limit = ["tbf", "rate", "100mbit", "burst", "128kb", "latency", "30ms"]
    rig.call(*box.inside, "tc", "qdisc", "add", "dev", "eth0", "root", *limit)
cluster.box_at(status["servers"][1]["host"]).crash()
time.sleep(2)
said = rig.until(cluster.status, 20, "the status")["short_shards"]
took = rig.seconds_until_all_advance(cluster.status, 100, by=20)
rig.conclude(
    took is None or took > 30,
    f"with shards of 2 MB, training went on {'over 100' if took is None else round(took + 2)} s after "
    f"one machine was lost; status said {said}",
)
