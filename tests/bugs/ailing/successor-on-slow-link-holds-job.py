#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""STALL. A ring of three servers has no spare machine. One machine's link drops to a tenth of what the job needs, and
its server hangs and is replaced. The two sound replicas of each shard could now carry the job at full speed. But the
successor goes to the same machine, catches up, and every commit then waits for it again. The job
stays under a tenth of its speed for as long as the link is slow.

It goes against "a process that sets the pace is moved" (docs/reference/liveness.md). The known issues have a slow
joiner that takes minutes to catch up. Here the shards are small, so it catches up soon, and nothing gets better then.

The cause is in Planner::PlaceServer (src/core/master/judgement/planner.cc), which gives a third replica the best free
machine, however bad that is. With larger shards, CatchUpThrottle (src/core/replica/catch_up_throttle.h) also makes
training yield to a joiner that its shards can spare.

The cure to try is to keep a spare replica out of its shards while having it would cost most of the job's speed.

--control: the machine's agent is ended with its server, so that no successor goes there. Needs root and etcd.
"""

import signal
import time
from pathlib import Path

import rig
from rig.steady_jobs import await_saved, limit_link, speed_over, steady_job

folder = rig.begin(200)
worker, words = steady_job(width=250)
cluster = rig.Machines(folder, ["master,worker"] + ["server"] * 3, worker)
cluster.start(*words, "--servers", 3, "--agents", 4, "--out", folder / "model")
await_saved(100)
before, ailing = speed_over(5), cluster.boxes[3]
limit_link(ailing, "16mbit")
time.sleep(10)
if rig.CONTROL:
    ailing.crash()
servers = [
    pid for pid in ailing.pids() if b"\0server\0" in Path(f"/proc/{pid}/cmdline").read_bytes()[:200]
]
rig.signal_all([pid for pid in servers if pid != ailing.child.pid], signal.SIGSTOP)
rig.until(lambda: rig.replacements(cluster.status()), 30, "the replacement", 0.3)
time.sleep(15)
after, now = speed_over(30), rig.until(cluster.status, 10, "the status")
rig.conclude(
    after < before / 3,
    f"the job took {before:.1f} steps a second, and {after:.1f} from 15 to 45 s after {rig.replacements(now)}; "
    f"{now['degraded_shards']} shards lack a replica",
)
