#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""STALL. A ring of three servers has no spare machine. One machine's link drops to a tenth of what the job needs,
and stays so. The job then runs at under a tenth of its speed for as long as that lasts, although two sound
replicas of each shard could carry it at full speed. If that machine is switched off, the job is at full speed again
within seconds. So an ailing machine costs far more than a lost one.

It goes against "a process that sets the pace is moved" (docs/reference/liveness.md), whose stated limit is a free
core, and against what the master does for a silent machine or a slow disk: "the server only leaves its shards,
provided that each keeps two replicas" (docs/reference/recovery.md).

The cause is in ChooseRelief (src/core/master/judgement/relief.cc), which knows only a move to a spare and a handover
of the lead. Without a spare, the laggard stays in sync, and every commit waits for its link.

The cure to try is a third relief: set a severe laggard aside while each of its shards keeps two replicas, and let it
catch up without the job's yielding, until its link is seen to be quick again.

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
