#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""All three machines of a ring get 20 s of notice, beside three idle ones. Each holds 49 MB, and all
links carry 12 Mbit/s each way. That stands for 0.8 GB at 25 MB/s. Three links could save one replica
of each shard in 11 s. But one new machine takes all three shards, so the notice ends first.

--control: the links stay quick. Needs root, etcd and tc.
"""

import rig

NOTICE_SECONDS = 20
WORKER = """
import time, numpy, nightjar
task = nightjar.join()
while True:
    fills = task.step < 480
    rows = numpy.arange(100 if fills else 8, dtype=numpy.uint64) + 100 * (task.step % 480)
    keys = task.route(0, rows)
    task.pull([keys]).wait()
    task.push(keys, numpy.random.rand(len(keys), 256))
    task.commit()
    time.sleep(0 if fills else 0.1)
"""

folder = rig.begin(200)
rig.write("job.toml", '[[matrix]]\nname = "w"\nsize = 48000\nwidth = 256\n')
rig.write("worker.py", WORKER)
worker = ["/usr/bin/python3", folder / "worker.py"]
options = "--cores", 4, "--drain-seconds", NOTICE_SECONDS
cluster = rig.Machines(folder, ["master,worker"] + ["server"] * 6, worker, agent_options=options)
shape = ["--workers", 1, "--servers", 3, "--agents", 7]
cluster.start("run", folder / "job.toml", *shape, "--out", folder / "model")
doomed = {server["host"] for server in cluster.await_steps(490)["servers"]}
for box in [] if rig.CONTROL else cluster.boxes[1:]:
    limit = ["root", "tbf", "rate", "12mbit", "burst", "64kb", "latency", "30ms"]
    rig.call(*box.inside, "tc", "qdisc", "add", "dev", "eth0", *limit)
    rig.call("tc", "qdisc", "add", "dev", f"p{box.number}", *limit)
for host in doomed:
    cluster.box_at(host).child.terminate()


def saved_shards():
    status = rig.until(cluster.status, 20, "the status")
    staying = {s["id"] for s in status["servers"] if s["host"] and s["host"] not in doomed}
    return sum(bool(staying & set(shard["in_sync"])) for shard in status["shards"])


rig.wait_for(lambda: saved_shards() == 3, NOTICE_SECONDS, 0.5)
saved = saved_shards()
rig.conclude(saved < 3, f"{saved} of 3 shards have a replica on a machine that stays")
