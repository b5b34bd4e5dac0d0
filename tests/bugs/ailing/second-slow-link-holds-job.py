#!/usr/bin/python3
"""A job has two rings of three servers and no spare machine. The link of one server becomes very slow, and once
the job does without that server, so does the link of its neighbour. The other ring's machines have room, so the job
must soon do without both links, and no step may take 30 s.

Kind: stall
--control: the second link stays quick. Needs root and etcd.
"""

import time

import rig
from rig.steady_jobs import (
    await_saved,
    keep_logs,
    limit_link,
    longest_gap,
    speed_over,
    steady_job,
)

# In steps a second. A step has 167 KB for each shard, so a link of 1 Mbit/s allows 0.75 at most.
BEYOND_SLOW_LINK = 1.5

folder = rig.begin(300)
worker, words = steady_job(rows=2_000_000, width=250)
cluster = rig.Machines(folder, ["master,worker"] + ["server"] * 6, worker)
cluster.start(*words, "--servers", 6, "--agents", 7, "--out", folder / "model")
await_saved(100)
before, servers = speed_over(5), rig.until(cluster.status, 10, "the status")["servers"]
limit_link(cluster.box_at(servers[1]["host"]), "1mbit")
time.sleep(5)
rig.wait_for(lambda: speed_over(3) > BEYOND_SLOW_LINK, 60) or rig.give_up(
    "one slow link held the job"
)
if not rig.CONTROL:
    limit_link(cluster.box_at(servers[2]["host"]), "1mbit")
    time.sleep(5)
recovers = rig.wait_for(lambda: speed_over(3) > BEYOND_SLOW_LINK, 90)
after, now = speed_over(3), rig.until(cluster.status, 10, "the status")
keep_logs()
rig.conclude(
    not recovers or longest_gap() > 30,
    f"{before:.1f} steps a second, and now {after:.1f}; the longest took {longest_gap():.0f} s; "
    f"replaced: {rig.replacements(now)}",
)
