# Doing without a server that is too slow

## The problem

A commit needs every in-sync replica. Nothing bounded how long it waited for a backup that still received bytes, and a ring never
[dropped one early](slow-backup.md). So one slow stream stopped a job for over 30 s, which failed `slowest-joiner-stops-no-training`
in 3 of 140 runs. One slow link held a job at 1.6 steps a second of 27, where switching that machine off cost nothing.

## Options

| Option | Verdict |
| --- | --- |
| Commit on two of three | Not built: it [loses an acknowledged step](slow-backup.md#options) without a new rule for failover. |
| The spread layout's drop after 0.3 s, in rings too | Not built. A ring's stopped server cannot hand over its own shard, every hiccup would cost a replica, and training would then yield to the dropped backup. |
| Never yield to a joiner while two replicas are in sync | Not built. A busy job might never regain its third replica. |
| **Probation** | **Chosen.** The master makes the backup a joiner, as the proof in `spec/shard.pml` already allows. Training does not yield to it until it has shown that it can carry half the job's rate. |

The master keeps the list in the shard's configuration, so that it outlasts a change of primary or of master. A server goes on probation in all its shards, and
passes in all at once. Otherwise the shard that still waits for it would keep the job so slow that it seemed to keep up in the others.
A primary first hands over, and is dropped in a later epoch.

## The limits

| Limit | Why |
| --- | --- |
| Waits of 4 s count, and 6 s of them are too much | Yields end when a task has stood still for 18 s. Then 6 s and one shorter wait leave 2 s of the promise. The survey of the job's pace judges waits under 4 s. |
| Four times as fast without it | Probation ends at half the speed, so it must gain more than that, or it would come and go. |
| A quarter of the shards, or one server's | A shard with two replicas needs both disks after a power cut. |
| 15 s until it moves | That is a new connection and three periods of measurement. |
| A stream trickles below 50 KB/s | The streams that TCP had paced carried 2 to 9 KB/s. |

## What we got wrong

- **Counting waits from 2 s.** `slowest-joiner-never-catches-up` then held in 0 of 2 runs. With 4 s it held in 3 of 6.
- **Measuring a slow link by how long commits wait for it alone.** A slow primary's own shard waits for both backups, so that share stayed near 50%, and probation came after
  as much as 37 s. The survey now also compares how busy the servers are, and how long workers wait.
- **Letting a successor join as any other.** Training yielded to it for 37 s, on the link that had been too slow for its predecessor.
- **Redialling any stream under 500 KB/s.** On links of 8 and 12 Mbit/s, that threw away 12 s of a copy for which the job was waiting.
- **Probation beside a second slow disk.** With two disks of 4 s a write, it cost a replica and put shards on hold for up to 13 s, and gained nothing. The master now looks at the peers' disks,
  and leaves hung disks to their own verdict.
- **Blaming a joiner for a slow checkpoint.** In the simulator's slow copies, which are slow to every machine, healthy servers were moved in 22 of 500 seeds. Only losing ground on the log counts now.
- **Naming a backup after its wait had ended.** The successor of a server that had hung was put on probation.
- **Judging a server while it was catching up.** In one run of CI, the joiner of `slow-joiner-count` was put on probation when two of its three shards had caught up, and needed new snapshots.
  The logs do not say by which rule. The job had been slow because it yielded, so the survey of its pace now leaves such a server alone, and the other two rules keep their short limits only on a slow link.

## What it costs

A shard runs on two replicas for as long as its third is too slow and no machine is free. If one of the two is then lost, the job waits for a copy over the slow link,
where it used to go on at that link's pace. A second very slow server in the same ring [holds the job up](bugs/second-slow-server-stalls-ring.md) if no other machine has room, and so does one beyond the quarter.

## Measured

On a shared machine of 32 cores, at a load of 100 to 350, and over several versions of the change. "Before" is from the testers' runs.

| Script | Before | After |
| --- | --- | --- |
| `slow-stream-to-new-replica-stops-job` | A stall of over 30 s in 15 of 15 runs | 5 to 11 s in 12 runs |
| `slow-stream-keeps-shard-short` | Still short 45 s after the link was mended | Whole in 9 of 9 runs |
| `slow-link-keeps-job-at-a-tenth` | 1.6 steps a second of 27 | Full speed in 8 of 8 runs |
| `successor-on-slow-link-holds-job` | Under a tenth of the speed | Full speed in 10 of 10 runs since successors start on probation |
| `catch-up-starves-live-shard` | Rounds of 15 to 26 s | The whole script takes 18 to 32 s, in 10 runs |
| `slowest-joiner-stops-no-training` | Failed in 3 of 140 runs | Held in 100 of 100 runs in a row, six at a time on five cores. That was before the last item above. |

`tests/sim/cluster/probation_test.cc` has the simulator's cases. No real machines were used.

## The finer rules

The manual states the rules that a user needs. These complete them.

A job does without a server that is much too slow for it. The master puts a server *on probation* in any of these cases, and logs which:

- Commits have waited 6 s for it alone, counting only waits of 4 s or more. While it is catching up on another shard, one wait must last 10 s, unless its link carries under 0.5 MB/s.
- The job would be over four times as fast without it, and no machine is free.
- It is catching up on such a link, and keeps losing ground although training yields to it.
- It succeeds such a server on the same machine.

The server hands over its shard and leaves the in-sync sets, and training does not yield to it. It is still sent the log. Once it writes that at half the job's rate or more for 4 s, in all its shards, it catches up like a new replica. If that has not happened after 15 s, it moves as soon as a machine is free. If a second slow server holds a commit up for 2.5 s, the first moves at once, if need be to a machine of another ring.

A shard with two replicas in sync [needs both disks after a power cut](../docs/reference/recovery.md#a-shards-last-replicas). So probation leaves at most a quarter of the shards with two, or one server's shards if those are more. It ends in any shard that has fewer than two other replicas in sync on machines without notice.
