#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""STALL. A new replica behind a slow link is let into the in-sync set, and then one slow stream to it
stops every task for over 30 s, although two healthy replicas could commit.

This is why recovery/slowest-joiner-stops-no-training.py fails now and then. The job and the link of
400 kbit/s are that script's. There the joiner does get in sync, and the link's losses sometimes make
TCP (BBR) pace one of its three streams at 27 to 74 kbit/s for 15 s and more. This script does that
on purpose: once a shard has taken the joiner in, its primary's streams are paced at 32 kbit/s.

Promise: every surviving task advances within 30 s. By that script, the shards of such a server "may
stay short of a replica, but training must go on".

Cause: nothing bounds how long commits wait for an in-sync backup while bytes still reach it.
- Replicator::AdvanceJoin (replica/replicator.cc) counts a joiner as soon as it is level. It got level
  only because training yielded, and nobody asks whether its link can carry the job.
- Replicator::WatchForStall returns at once in a ring, so the backup is never made a joiner again.
  JoinerHoldsCommits (master/judgement/leadership.cc) frees commits only from one that is still joining.
- FollowerStall (master/judgement/stall.cc) times each commit alone, and forgives 12 s of each. Beyond
  that, HasSlowLinkAndNoOther (master/judgement/progress.cc) withholds the verdict, without a limit.
- A step waits for two such commits, since Replicator::Poll seals the first step of a burst alone. It
  waits for a third if its worker dials again, which it does when WorkerHeartbeats::Poll keeps silent
  through a commit that is much slower than the last. A yield of up to 12 s can come on top.

Cure to try: in a ring too, report a backup with a slow link as stalled once commits have waited for
it alone for about 5 s, so that DropStalledBackup makes it a joiner. Count it again only when its
measured speed carries a round of steps in a few seconds. Dial its stream anew when it is dropped.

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
