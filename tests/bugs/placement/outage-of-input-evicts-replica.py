#!/usr/bin/python3
"""A custom worker waits for its own database, which is down for two of its timeouts.

The master ended a healthy server to give the task its room, though it waited there just the same.
Every shard then had two replicas for five minutes, beside the idle machine.

Kind: degraded
--control: the outage ends after the first timeout. Needs root and etcd.
"""

import time

import rig

folder = rig.begin(400)
toml, worker = rig.ticking_job(folder)
toml.write_text('[[matrix]]\nname = "w"\nrule = "count"\nsize = 4_000_000\n')  # 38 MiB a server.
wait = f'while os.path.exists("{folder}/outage"): time.sleep(0.1)\n    task.pull'
rig.write("worker.py", (folder / "worker.py").read_text().replace("task.pull", wait))
roles = ["master"] + ["server"] * 2 + ["server,worker", "worker"]
cluster = rig.Machines(folder, roles, worker, boot=False)
for box in cluster.boxes:
    box.words[2:2] = ["--memory", "80MiB"] if "server" in box.role else []
    box.boot()
shape = "--workers 1 --servers 3 --agents 5".split()
cluster.start("run", toml, *shape, "--out", folder / "model")
rig.seconds_until_all_advance(cluster.status, 100, by=50) or rig.give_up("the job did not start")
rig.write("outage", "")
timeouts = 1 if rig.CONTROL else 2
rig.until(
    lambda: rig.replacements(cluster.status()).count("worker 0 hung") >= timeouts,
    100,
    "the timeouts",
    0.5,
)
(folder / "outage").unlink()
rig.seconds_until_all_advance(cluster.status, 60, by=100) or rig.give_up("it did not go on")
time.sleep(15)
# On a busy machine a sound replica may lag for a moment. An evicted one stays away for minutes.
rig.wait_for(lambda: (now := cluster.status()) and now["degraded_shards"] == 0, 30, 0.5)
status = rig.until(cluster.status, 40, "status")
rig.conclude(
    status["degraded_shards"] > 0,
    f"{status['degraded_shards']} shards are degraded; replaced: {rig.replacements(status)}",
)
