#!/usr/bin/python3
"""A ring of three servers has no spare machine. One machine's link drops to a tenth of what the job needs, and
its server hangs and is replaced. The successor goes to the same machine. Two sound replicas of each shard could carry
the job at full speed, so it must keep a third of its speed.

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
