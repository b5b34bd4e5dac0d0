# Not waiting for a backup that has stopped

## The problem

A commit needs every in-sync replica, and every step needs every shard. So one backup that stops holds up the whole job until the master's verdict.
Spread replicas triple the machines that can do this, and put most of them among the workers, which are preempted most.

A backup that is only somewhat slow is another matter. On a machine of its own it has a fraction of a primary's work (`server-cost.md`), and turns let a shard's commits lag by
about a second before any read waits. One that cannot keep up at all must be moved under any rule for commits, or its backlog grows without bound.

## Options

| Option | What it needs | Verdict |
| --- | --- | --- |
| Commit on two of three | Failover must first silence both backups and compare their logs, and so must wait for both. Losing the primary and the faster backup leaves a live replica that may not lead. Dropping a replica needs a joint quorum. | Not built. Without those rules, the model loses an acknowledged step in 10 moves (`COMMIT_ON_TWO_OF_THREE`). It was timed in that unsafe form: see `server-cost.md`. |
| **The master drops it early** | A report, a save and a placement. Workers are not told. | **Chosen.** Whatever is in sync still holds everything, so failover and recovery do not change. |
| A chain, whose last replica is not awaited | | The middle one would still stop the job. |

The model already let the master remove a live backup at any moment, but its searches began with two replicas in sync. Two more begin with three: 4.8 million states
with failover and an emptied disk, and 0.7 million with the loss of every replica and a disk that is rolled back.

## What it gains

Seconds from the fault until the primary may commit again. `simulate --trial backups --spread --machines 60 --workers 16 --servers 4 --matrices 3 --steps 150`, seeds 1 to 6, with the costs of one-core machines.

| The backup | Before | After |
| --- | --- | --- |
| Its machine vanishes | 1.1-1.6 | 0.4-0.6 |
| Its disk hangs | 6.0-6.2 | 0.3-0.7 |
| It is cut off from its primary | 1.9-2.1 | 0.4-0.8 |

A backup that was to forward a large entry takes 0.3 s more. The price is that the shard runs on two replicas sooner, and also after pauses that would have ended by themselves.

## Rules that it needed

- **Only among spread replicas.** In a ring the stalled server also leads a shard, so the job waits for it anyway, and a replica would be given up for nothing. A ring's server that is slow, and has not stopped, goes on [probation](probation.md).
- **Twice as long as the others took.** An entry of 100 MB takes every replica seconds, and one of them is always last.
- **Once in 30 s.** The master measures slowness only while nobody is joining. A backup that was dropped again and again would never be found slow, and never moved.
- **A joiner is near only if it has just made progress.** With small entries a stalled backup is always near in bytes, and commits would have waited for it again at once.
- **Its allowance starts again.** It had earned credit for every byte that it wrote while in sync, and could have fallen behind for minutes.

The table's figures include the time until the next step, in which no commit waits. That alone made 10 of 300 runs miss the trial's target of 1 s. The trial now counts from the primary's first entry after the fault, and allows 0.5 s: 36 seeds took at most 0.4 s.
