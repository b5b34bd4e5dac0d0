#!/usr/bin/python3
"""Twelve workers, each on its own link of 6 MB/s, send a step of 35 MB for each of two shards. That takes each link 12 s,
and the servers' links are unlimited. With no fault at all, every task must save its step within 30 s.

--control: the workers' links are unlimited too. Needs root, etcd and tc.
"""

import sys

import rig

WORKER = """
import os, time, numpy as np, nightjar
work = os.environ["WORK"]
task = nightjar.join()
few, many = (task.route(0, np.arange(n, dtype=np.uint64)) for n in (10, 72000))
values = np.ones((72000, 240), np.float32)
while True:
    large = os.path.exists(work + "/go") and not os.path.exists(f"{work}/saved-{task.id}")
    task.push(*((many, values) if large else (few, values[:10])))
    task.wait_until_saved(task.commit())
    open(f"{work}/{'saved' if large else 'ready'}-{task.id}", "w").close()
    time.sleep(0.3)
"""
WORKERS = 12

folder, control = rig.begin(180), "--control" in sys.argv
(folder / "worker.py").write_text(WORKER)
(folder / "job.toml").write_text('[[matrix]]\nname = "m"\nsize = 72000\nwidth = 240\n')
roles = ["master", "server", "server"] + ["worker"] * WORKERS
cluster = rig.Machines(
    folder,
    roles,
    ["/usr/bin/python3", folder / "worker.py"],
    agent_options=("--cores", 2, "--spares", 0),
)
for box in [] if control else cluster.boxes[3:]:
    rig.call(
        *box.inside, *"tc qdisc add dev eth0 root tbf rate 48mbit burst 128k latency 30ms".split()
    )
shape = f"--agents {len(roles)} --servers 2 --workers {WORKERS} --staleness 1000".split()
cluster.start("run", folder / "job.toml", *shape, "--out", folder / "model")
rig.wait_for(lambda: len(list(folder.glob("ready-*"))) == WORKERS, 70) or rig.give_up(
    "the job did not start"
)
(folder / "go").touch()
rig.wait_for(lambda: len(list(folder.glob("saved-*"))) == WORKERS, 40)
took = sorted(
    round(p.stat().st_mtime - (folder / "go").stat().st_mtime) for p in folder.glob("saved-*")
)
rig.conclude(
    len(took) < WORKERS or took[-1] > 30,
    f"{len(took)} of {WORKERS} tasks saved the step within 40 s, after {took} s; replaced: {rig.replacements(cluster.status())}",
)
