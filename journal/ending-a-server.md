# When the master may end a live server

## The problem

With three replicas, one lost machine could lose a job, if the other servers paused, stalled, were cut off or stopped at about that time. Models acting as testers showed this on real processes.
The simulator had excused it: any shard left with one unproven disk was allowed to fail, whoever had ended its last process.

## The check

`LossCheck` compares each saved state with the true processes. No disk may be forgotten in favour of a process that had already stopped, and a stranded shard must not owe that to the master's order.
The weather `one-loss` pauses, stalls, cuts, kills or fills all replicas of a shard, and destroys one machine meanwhile. Before the fixes, 240 of its first 1,500 seeds failed: 156 forgot a disk, 82 ended the last proof, and 2 hung. After them, none of 3,000 did.

## The rules

1. **A shrunken set is on hold.** It commits nothing, and all former disks stay listed, until each member has reported in its epoch and none lags. One save then releases it and shortens the list. Servers that are cut from each other still report, which is why lagging counts too.
2. **The commit bound is a synced entry,** with its term. A lone primary gives its last committed entry, or its last synced one of an earlier term. A failed replica gives its last synced one, and so does a withdrawn replica in a term that has committed nothing. The lowest stands until a configuration may commit. Without the failed replica's word, a full disk beside a lost machine would still lose the job.
3. **`MayEndServer` comes before every end of a live server:** see [the finer rules](#the-finer-rules).

The master's state went to version 2. Bounds of version 1 keep their meaning. An earlier release refuses the new state, from which it would derive too low a bound.

## Unsafe variants

`spec/shard.pml` has rules 1 and 2, with a rolled-back disk and unsynced entries. These must fail:

| Flaw | What it does |
| --- | --- |
| `COMMIT_ON_HOLD` | Forgets the disk late, but commits meanwhile. A rolled-back disk then agrees with the dropped one. |
| `CEILING_FROM_MEMORY` | The old bound, which the replica's own disk may not meet. |
| `CEILING_LESS_UNSYNCED_OPENING` | The old formula with the synced index. |

The searches have four epochs, which is too few for a release before an outage. The simulator covers that.

## What went wrong on the way

- A move's grounds vanished once its server was withdrawn, so it was let back in and withdrawn again, without end. Such a decision now stands until it is carried out.
- A failed replica counted as a member that reports, so a lost machine beside it was never given up. The old code hung there too.

## The cost

A failover waits for one more report and save. So does the successor of one of a shard's last two replicas. If the other of the two is lost in that moment, the withdrawn one leads after 10 s.

The longest step after one fault, from `bench/two_replicas_lost.py --megabytes 100` on 32 EPYC cores. Three runs of each commit in turn: the median and range, in seconds. The host was busy in the first two pairs.

| Servers | Fault | 5fde0656 | 8f0aa355 |
| --- | --- | --- | --- |
| 3 | One is killed | 0.01 (0.00 to 0.01) | 0.03 (0.03 to 0.07) |
| 3 | One is paused | 1.16 (0.77 to 1.17) | 1.14 (0.80 to 1.42) |
| 3 | A machine falls silent | 1.28 (1.25 to 1.62) | 1.84 (1.26 to 2.03) |
| 3 | Two do | 1.31 (1.23 to 1.77) | 1.38 (1.33 to 1.73) |
| 2 | One is killed | 0.09 (0.08 to 0.17) | 0.08 (0.07 to 0.20) |
| 2 | One is paused | 1.45 (0.97 to 1.72) | 1.28 (0.98 to 1.51) |
| 2 | A machine falls silent | 1.35 (1.34 to 1.43) | 1.51 (1.35 to 1.90) |

## What remains

If a released pair loses one machine, and the other's agent stops before a bound is saved that its disk meets, [no proof exists](lone-disk.md). The simulator excuses that. If only the server's process ends, [its sync note](bugs/pause-in-write-and-one-loss.md) gives the bound.

## The finer rules

The manual states the rules that a user needs. These complete them.

The master sometimes wants to end a server that may still be alive, for one of the [causes of replacement](../docs/reference/liveness.md) or to move it. That is a risk. A running server that has stayed in sync can lead its shard alone, whereas its disk [needs a proof](../docs/reference/recovery.md#a-shards-last-replicas) once the process has ended. And another of the shard's machines may already be lost without the master knowing it yet.

So the master ends such a server only if its shards could go on even after that second loss:

| The shard's other replicas that are in sync and report | What happens to the server |
| --- | --- |
| Two or more | It is ended at once. |
| One | It leaves the in-sync set but keeps running. It is ended once the other replica has reported where the committed log ends. If that report does not come within 10 s, the server leads the shard again. |
| None | It is kept, unless its disk is known to hold the whole committed log, or the machine with a second disk has reported since the master chose to end it. Files that the server has found damaged do not count. |

A server that is kept may be a stopped process, as after `kill -STOP`. So an agent sends `SIGCONT` to any server that has been stopped for 10 s, since the master would have ended it by then if it could.

A server also records the end of its synced log in memory that it shares with its agent. However the server ends, its successor can then prove that the disk is whole, as long as the agent is still running.
