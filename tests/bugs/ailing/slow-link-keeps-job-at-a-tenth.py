#!/usr/bin/python3
"""A ring of three servers has no spare machine. One machine's link drops to a tenth of what the job needs, and
stays so. Two sound replicas of each shard could carry the job at full speed, so it must regain half its speed.

--control: the machine is switched off instead. Needs root and etcd.
"""

import rig
from rig.steady_jobs import await_saved, limit_link, speed_over, steady_job

folder = rig.begin(200)
worker, words = steady_job(width=250)
cluster = rig.Machines(folder, ["master,worker"] + ["server"] * 3, worker)
cluster.start(*words, "--servers", 3, "--agents", 4, "--out", folder / "model")
await_saved(100)
before, ailing = speed_over(5), cluster.boxes[3]
ailing.crash() if rig.CONTROL else limit_link(ailing, "16mbit")
recovers = rig.wait_for(lambda: speed_over(5) > before / 2, 60)
after, now = speed_over(5), rig.until(cluster.status, 10, "the status")
rig.conclude(
    not recovers,
    f"the job took {before:.1f} steps a second, and now {after:.1f}; replaced: {rig.replacements(now)}",
)
