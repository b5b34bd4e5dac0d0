# When one disk may lead a shard

## The problem

After all of a shard's copies were down, one disk used to lead once the others had been away for 8 s, if it held all that the store
and the running workers remembered. A disk that was rolled back by a moment passes that test. Seeds 3001526 and 3037842 (at "Record
what a slow worker costs, and factorization's wall time") lost acknowledged steps that way, and passed only because the simulator
excused them. With the excuse gone and that rule in place, they fail "acknowledged survives" and "copies agree".

No wait cures it. To the master, "this disk is whole and the other is gone for good" and "this disk is old and the other is late" look
the same. A rule that goes on in the first case loses data in the second, so some jobs that used to finish must now stop.

## Options

The last column counts jobs that fail because a disk never returns, in seeds 3000001 to 3020000, with two copies and with three. Each
is a storm that destroys a machine and, before the master has dropped it, restarts the only other copy that is in sync.

| Option | Verdict | Failed jobs |
| --- | --- | --- |
| Lead after 8 s. | Loses data: 2 of 40,000 seeds, and 14 of 2,000 in the `rollback` weather. | 0 |
| Always demand a second disk. | Safe. But a shard that has lost a machine cannot restart its survivor for as long as a new copy takes to fill. | 188 + 36 |
| **Also accept a ceiling.** A copy that is in sync alone commits nothing, so the master saves how far its log went. | Taken. The gain is small here because simulated copies fill at once; a full-size one takes seconds. | 169 + 29 |
| Also accept the word of the workers, if all still run. | Not built; see below. | At best 147 + 21 |
| Also keep a restarted copy in the set while only one of the others reports. | Tried in a scratch build: one condition in `ReviewShard`. Left out, since it makes a common failover wait for a late report to help a rare triple fault. | 169 + 20 |

Workers looked like the natural witnesses, and are not enough. A read can show another task's step whose own acknowledgement is still
on its way, so the counts that workers report do not bound what was shown. Replies would have to carry the commit index, and reports
the epoch. Even then an entry that was committed and shown to nobody would be dropped, and the disk that applied it could never
follow again. And the workers were all alive in at most 30 of the 198 cases: most are outages.

## What counts as a second disk

- **One that is empty, or known to be short, does not** while a third is away. Its damage says nothing about the first.
- **One that is old without showing it does**, since nothing can tell. The longer log leads, so both must have lost the same steps.
- **When no disk is away, the best one leads**, even beside empty ones. Refusing could save nothing, and would end every two-copy job
  that loses a disk in an outage.
- **A disk that was dropped from the set does not**, but it may lead if it reaches the ceiling.

The price falls on two copies: an outage from which one machine never returns ends the job. Three copies are the default.

## What went wrong on the way

- **Shards deadlocked** (seed 3005036, 1 of 30,000). Two shards needed one server on two machines, and each held one disk while it
  waited for the second. The old timeout had hidden this by letting a lone disk lead. They now take turns, the one that went down first
  going first, so a shard that a departing server takes down cannot call it back.
- **Giving up silent copies for a lone disk** had become pointless, and threw away whole copies in memory. They are now kept until
  enough disks are back.
- Spin's three counterexamples were slips in the model: a copy that was given up and not restarted counted as a disk, a restart could
  slip between a choice and its save, and a commit index could fall. With two attempts the search takes 20.8 million states and 53 s,
  and holds; CI runs it with one.

## The slowest recoveries

Of 30,000 seeds, 41 took between 19 and 26.1 s. The thirteen that we read had one shape: a machine was gone before the job had opened, its server was
given up after 11 to 17 s, and the other disk then waited 8 s more, with no step to lose. The silence now counts towards that wait.
With the turns, the slowest of the same seeds took 18.6 s. One later seed took 22.0 s, of which a shard spent 8 s waiting to hear from
shards that were yielding to it; that wait is gone too.

## Runs

On six cores of a busy machine.

| Seeds | Failed | Slowest recovery |
| --- | --- | --- |
| 50,000 storms with five servers, from seed 4000001, before that last change | 0 | 22.0 s |
| 60,000 from seed 3000001, at 4698320. In 528 the job had to fail for want of a disk, and did. | 0 | 18.6 s |
| 10,000 in the `rollback` weather, at 4698320 | 0 | 15.7 s |

A silent server is replaced only if each of its shards has another replica that reports, or after 10 s if enough disks are back to do without it.

## A disk that was still being read

A replica reported itself as a backup as soon as a primary had reached it, even while it loaded. If that primary then died, the recovery saw a settled replica with an empty log, and took a good disk for lost.
Seed 3170421 failed its job that way. By reading, a lone old disk could also have led, since no disk then counted as absent. A replica now reports `LOADING` until it has read its files.

## A lone disk with every task retired

It may lead, since it holds every step. But it can lack later fences and opening entries, and a replica that had applied those refused to follow it, for good (seed 11255384 of the `rollback` weather, at baaf6fe).
The primary now says that its log is complete, and the replica starts over, as it does before the first step. Demanding a second disk instead would fail a finished job whose other machine is gone.

## Why the store cannot prove a lone disk after a power cut

Take two runs that are alike until the store's last write. In the first, power fails then. In the second, one more step is acknowledged, power fails, and one disk comes back without that step.
With the other machine away, the store, the agents and the disk that is back hold the same bytes in both runs. Any rule that goes on in the first loses an acknowledged step in the second.

So a proof needs something outside the two machines to be written **before every acknowledgement**. A mark that is saved now and then leaves the same gap, and so does a bound that is granted in advance, since a whole disk need not reach it.

| Witness | Why not |
| --- | --- |
| The store, at each commit | Every step would wait for etcd's quorum, and training would stop whenever etcd does. All shards' commits would pass through it. |
| A third machine that syncs only the commit index | It has a third replica's delay and its failure handling. That is `--replicas 3`, the default, without the data. |
| The workers | They lose power too, and keep nothing on disk. |

`tests/bugs/replicas/two-replicas-power-cut.py` therefore tests a [limit](../docs/reference/limits.md). A process that never stopped is another matter, and [may lead alone](peers-on-one-machine.md).

## The finer rules

The manual states the rules that a user needs. These complete them.

- A block that cannot be read on loading may be a passing failure, so the files stay as they are and are tried every second. Once a primary reaches the replica, the block counts as damage.
- A primary that meets damage, an unreadable block or a missing file while reading back for another replica begins a new log segment, and writes a snapshot from its memory.
- With two replicas in sync, the job waits if one machine stays away and the other's agent stops before the master has dropped the first. The disk that is back cannot prove itself: "whole, and the other is gone" looks like "rolled back, and the other is late".
- The best log leads at once on any of these proofs: all machines of the last in-sync set of two or more are back, with or without their data; the log is as long as that of a replica that was in sync alone, and so could commit nothing more; its server was withdrawn from the in-sync set [ahead of its end](ending-a-server.md), and still runs; or the log shows every task retired.
- It leads after 8 s if two of that set's disks are back and not known to be short, or if no worker has been let in yet.
- A shard without a primary waits 8 s for an unreadable disk. After that the disk counts as back without its data.
- When a shard has lost its whole in-sync set, the master moves servers back to their disks, and ranks the logs by term and length. The best must hold every entry that anyone knows to be committed.

Two disks that lack the same newest updates look like two whole disks from before those updates. For example, power fails after step 30. Two disks are restored to step 20, and the third stays away for over 8 s. What happens next depends on whether the store, a running worker or another shard remembers the later steps:

- If one of them does, the job waits for the third disk, redoes the steps, or fails with `has lost updates`.
- If none does, the job goes on from step 20. The rows of steps 21 to 30 are trained again, so the model still holds each row once. If the third disk returns later, its server fails with `it holds committed updates that the primary lacks`, and the job goes on without it.
