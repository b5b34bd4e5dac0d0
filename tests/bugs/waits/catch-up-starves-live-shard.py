#!/usr/bin/python3
"""A server catches up on its large shards, and leaves too little of its link to one that is in sync.

The link carries a step of every worker in 9 s. No task may stand still for 30 s.

--control: the other shards are small, and have caught up. Needs root, etcd and tc.
"""

import rig

WORKER = f"""
import os, time, numpy, nightjar
task = nightjar.join()
of_shard_0 = 5 * (2200 * task.id + numpy.arange(2200))
others = numpy.flatnonzero(numpy.arange({100 if rig.CONTROL else 75_000}) % 5)
while True:
    rows = of_shard_0 if os.path.exists(os.environ["WORK"] + "/go") else of_shard_0[:1]
    rows = others if (task.id, task.step) == (0, 0) else rows
    task.pull([task.route(0, [0])]).wait()
    task.push(task.route(0, rows), numpy.random.rand(len(rows), 256))
    task.commit()
    time.sleep(0.3)
"""


def shard_0_is_whole():
    now = cluster.status()
    return now and len(now["shards"][0]["in_sync"]) == 5


folder = rig.begin(400)
rig.write("job.toml", '[[matrix]]\nname = "w"\nsize = 80000\nwidth = 256\n')
rig.write("worker.py", WORKER)
worker = ["/usr/bin/python3", folder / "worker.py"]
cluster = rig.Machines(folder, ["master,worker"] + ["server"] * 5, worker)
shape = ["--workers", 4, "--servers", 5, "--replicas", 5, "--agents", 6, "--staleness", 0]
cluster.start("run", folder / "job.toml", *shape, "--out", folder / "model")
rig.seconds_until_all_advance(cluster.status, 100) or rig.give_up("the job did not start")
lost = cluster.box_at(rig.until(cluster.status, 20, "the status")["servers"][2]["host"])
lost.crash()
rig.call("rm", "-r", lost.state / "servers")
rig.until(lambda: (now := cluster.status()) and now["degraded_shards"], 30, "the loss")
rig.call(*f"tc qdisc add dev p{lost.number} root tbf rate 8mbit burst 64k latency 100ms".split())
lost.boot()
rig.until(shard_0_is_whole, 60, "shard 0's catch-up")
rig.write("go", "")
went_on = all(rig.seconds_until_all_advance(cluster.status, 30, by=1) is not None for _ in range(3))
status = rig.until(cluster.status, 20, "the status")
rig.conclude(not went_on, f"training went on: {went_on}; replaced: {rig.replacements(status)}")
