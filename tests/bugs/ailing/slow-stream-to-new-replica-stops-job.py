#!/usr/bin/python3
"""A new replica behind a slow link is let into the in-sync set, and then one stream to it becomes
slower still. Two healthy replicas could commit, so every task must advance within 30 s.

The job and the link of 400 kbit/s are those of recovery/slowest-joiner-stops-no-training.py. There
the link's losses sometimes make TCP (BBR) pace one of the three streams at 27 to 74 kbit/s for 15 s
and more. This script does that on purpose: once a shard has taken the joiner in, its primary's
streams are paced at 32 kbit/s.

Dropping the backup, replacing it, and never letting it in are all accepted.
--control: the link is quick. Needs root, etcd, tc and ss.
"""

import time

import rig
from rig import slow_joiner as joiner


def primary_that_took_joiner_in():
    now = cluster.status()
    whole = [shard for shard in now["shards"] if len(shard["in_sync"]) == 3] if now else []
    hosts = [now["servers"][shard["primary"]]["host"] for shard in whole]
    return next((host for host in hosts if host != lost.ip), None)


def longest_stall(seconds):
    """Returns it with the last status, and at once when it is well past the promise."""
    began, seen, longest = rig.clock(), {}, 0
    while rig.clock() < began + seconds and longest <= 40:
        asked = rig.clock()
        now = rig.until(cluster.status, 20, "the status", 0.5)
        for task, steps in enumerate(rig.steps_of(now)):
            longest = max(longest, asked - seen.setdefault((task, steps), rig.clock()))
        time.sleep(0.7)
    return longest, now


folder = rig.begin(260)
cluster, lost = joiner.lose_a_server(folder)
primary = rig.wait_for(primary_that_took_joiner_in, 50, 0.5) or cluster.boxes[1].ip
for stream in joiner.streams(cluster.box_at(primary), lost):
    joiner.pace(stream, 32_000)
stall, status = longest_stall(70)
rig.conclude(
    stall > 30,
    f"a task stood still for {stall:.0f} s; the status says '{status['explanation']}'; "
    f"in sync: {[shard['in_sync'] for shard in status['shards']]}; replaced: {rig.replacements(status)}",
)
