#!/usr/bin/python3
# Open in some runs: the joiner may be put on probation before its last shard has caught up.
"""A lost server's successor is behind a link that cannot carry one step of each worker in 12 s. Training
must yield to it, so that its shards get their third replica back. They stay short instead.

--control: its link is quick. Needs root and etcd.
"""

import sys

import rig

folder, control = rig.begin(170), "--control" in sys.argv
(folder / "job.toml").write_text('[[matrix]]\nname = "w"\nsize = 1000\nwidth = 50\n')
# The whole model has 200 kB, which the link carries in 4 s. A step of each worker has 1.6 MB.
(folder / "worker.py").write_text("""
import time, numpy, nightjar
task = nightjar.join()
keys = task.route(0, numpy.arange(1000, dtype=numpy.uint64))
while True:
    task.pull([keys]).wait()
    time.sleep(0.3)
    task.push(keys, numpy.random.rand(1000, 50).astype(numpy.float32))
    task.commit()
""")
worker = ["/usr/bin/python3", folder / "worker.py"]
cluster = rig.Machines(folder, ["master,worker"] + ["server"] * 3, worker)
options = ["--agents", 4, "--servers", 3, "--workers", 8, "--out", folder / "model"]
cluster.start("run", folder / "job.toml", *options)
rig.seconds_until_all_advance(cluster.status, 60) or rig.give_up("the job did not start")
lost = cluster.boxes[3]
lost.crash()
rig.call("rm", "-r", lost.state / "servers")
rig.wait_for(lambda: (s := cluster.status()) and s["degraded_shards"], 30) or rig.give_up("no loss")
if not control:
    rig.call(
        *f"tc qdisc add dev p{lost.number} root tbf rate 400kbit burst 8k latency 50ms".split()
    )
lost.boot()
whole = rig.wait_for(lambda: (s := cluster.status()) and not s["degraded_shards"], 60, 0.5)
status = cluster.status() or rig.give_up("no status")
rig.conclude(
    not whole,
    f"short of a replica: {status.get('short_shards')}; replaced: {rig.replacements(status)}",
)
