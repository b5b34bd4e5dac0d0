#!/usr/bin/python3
"""As new-workers-never-blame-cut-servers.py, in a job of one worker. No server is ever moved.

Kind: hang
--control: the job has two workers.
"""

import rig

folder = rig.begin(400)
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(folder, ["master"] + ["worker"] * 2 + ["server"] * 6, worker, boot=False)
workers, rack, idle = cluster.boxes[1:3], cluster.boxes[3:6], cluster.boxes[6:]
cluster.cut([pair for a in workers for b in rack for pair in ((a, b), (b, a))])
for box in cluster.boxes[:6]:
    box.boot()
shape = ["--workers", 2 if rig.CONTROL else 1, "--servers", 3, "--agents", 6]
cluster.start("run", toml, *shape, "--out", folder / "model")
rig.until(
    lambda: (s := cluster.status()) and s["tasks"] and s["tasks"][0].get("pid"),
    100,
    "a worker",
    0.5,
)
for box in idle:
    box.boot()
took = rig.seconds_until_all_advance(cluster.status, 60)
rig.conclude(
    took is None,
    f"the job {'stood still for 60 s' if took is None else 'went on'}; "
    f"replaced: {rig.replacements(cluster.status())}",
)
