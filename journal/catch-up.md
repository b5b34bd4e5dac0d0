# What a lost server costs

## The problem

Until its successor has caught up, a lost server's neighbour leads two shards, and the bound ties the whole job
to it. On real machines the successor's other two shards took 11–30 s, and that one 38–57 s (`full-night.md`).

`bench/lost_server.py` shows the same on one host: four saturated one-core servers with 62.5 million weights a
shard, each behind a tunnel that takes about a third of its core. Connections close at the kill, so detecting
silence is not in these figures. The host was very busy throughout (load 50 to 750, much of it the job's own
workers), and the calm rate moved between 0.8 and 1.4 million rows a second. Differences under a second are noise.

## Three causes

- **The joiner got one piece for each round of the workers.** A turn of the event loop read every ready connection,
  and only then the next 4 MB from the disk. So the busier the primary, the slower it fed the one process that could relieve
  it. The other two snapshots arrived in 2 s, and this one in 7 s. Workers' connections now share 10 ms of each turn.
- **The newcomer replayed log.** With that fixed, its core was 95% busy. The log after a snapshot is up to twice the
  snapshot's size, and has to be sent, synced and applied. A primary now writes a fresh snapshot as soon as it dials a
  joiner, while that one is still touching its tables.
- **It touched its tables twice**, once empty and once for the snapshot. The second time took 21% of its core, although the same
  amount had been freed seconds before: a virtual machine gives free pages back to its host. The old tables are now freed
  just before the new ones are made, and that share fell to 2%.

No message or file format changed.

## Measured

Seconds, for every loss. *Before* is 223929f.
The series with and without the changes ran alternately. The first and third rows had less of their cores to themselves.

| Workers | Variant | Until the successor leads | Training lost |
| --: | --- | --- | --- |
| 200 | Before, first look | 15.6, 11.4 | 5.8, 4.5 |
| 200 | Before | 10.0, 14.1, 12.8, 11.4, 7.6, 7.7 | 4.4, 5.2, 4.1, 5.6, 3.0, 2.0 |
| 200 | The slice alone | 10.1, 5.3, 9.9 | 5.0, 0.4, 4.0 |
| 200 | **All three** | 6.4, 6.9, 5.5, 5.7, 7.0, 6.5, 6.8, 7.5 | 3.1, 3.4, 2.4, 2.4, 3.8, 2.3, 3.3, 2.9 |
| 800 | Before | 15.4, 18.0, 12.8, 24.4 | 5.5, 4.9, 3.8, 8.4 |
| 800 | **All three** | 5.6, 6.4, 6.8, 5.0, 6.5, 6.5 | 1.7, 3.4, 3.6, 2.9, 3.3, 2.9 |
| 800 | With every snapshot flat out | 6.1, 6.7 | 3.2, 2.3 |
| 800 | With pieces of 8 MiB | 5.4, 5.2 | 2.5, 2.6 |
| 800 | "Catch up on a server's own shard first" | 6.0, 6.0 (whole after 12.0, 11.3) | 3.6, 4.3 |
| 800 | Before; no spare, back with its disk after 40 s | 31.2 after that | 22.7 |
| 800 | All three; likewise | 12.1 after that | 12.2 |

The time no longer grows with the number of workers. Larger pieces gain little, and hold the log up for longer.

We expected the own shard first to win. It did not lead any sooner, since the neighbour bounds that. And work that the
newcomer does before it leads slows nobody further, while the same work afterwards comes out of the job's slowest core.

Without a spare machine, nothing here helps during the absence itself.

## Snapshots, one server after another

The long turn had paced snapshots by accident: one piece a round. With short turns they would run flat out, and among
64 servers one would nearly always be holding the rest back. So a server now writes one at a time, in step with its log.
Calm rates with 800 workers, alternately: 1.21 and 1.34 million rows a second, against 1.09 and 1.00 flat out. That is four servers;
64 were not measured. The price is a longer log on the disk, and old rows kept for longer. At half their limit the snapshot hurries.

## Not built

| Idea | Why not |
| --- | --- |
| Feed the joiner from a backup | It needs a second kind of stream, which must never cut a log that a primary has counted. The newcomer's core was 73% busy, so it could finish about a quarter sooner at best. |
| Promote the backup with the least to do | On a ring the promoted backup already feeds only one of the three shards. The choice matters only when neighbours are lost together. |
| Several small shards a server | The only cure for the doubled load itself, but it multiplies frames. |
| Touch a spare machine's memory in advance | At 4.2 ns a byte, three tables take 6 s on a fresh virtual machine. This may now be the largest part there. |
| Send keys once for pull and push | See `speed.md`. It would change the workers' frames, and speeds calm and faulted runs alike. |

The pause at the hand-back of the lead is inside the totals above, and was not measured apart.

## A joiner that is slower than the log

All of the above made catch-up faster, and none of it made catch-up finish. A joiner has to take the log at the
same rate as any backup, and its backlog too. When that rate is what bounds the job, nothing is left for the backlog.
An outside audit saw 30 snapshots in 100 s: the log was kept through only one later snapshot, so each try was in vain.

**Decision.** The log may grow by an allowance, and then by half of what the joiner writes (`catch_up_throttle.h`; now a quarter, see below). The rule
counts bytes, so it need not know whether the link, the disk or the processor is slow. A quick joiner never uses up the
allowance. The log is kept for as long as the joiner makes progress, and the same rule bounds how much that is.

The primary enforces it by not reading from workers. Holding commits back would have looked like a hung disk to the master.

`tests/audit/overload.py`, seconds until all replicas are in sync. One to four runs on a shared 32-core host at a load of 15 to 50:

| Scenario | Before | Resume all workers at once (4369572) | Resume them in turn |
| --- | --- | --- | --- |
| `saturated-joiner-count` | Not when stopped after about 30 s; a snapshot was sent again | | 4.4, 6.2 |
| `saturated-joiner-mf` | Not when stopped after about 30 s | | 5.2 |
| `slow-joiner-count` | A healthy server was replaced | Backlog rose from 35 to 59 MB in 27 s; in another run the joiner was replaced | 30 to 38 |
| `slow-joiner-mf` | The joiner and a healthy server were replaced | Two workers were replaced after 120 s | 40 to 54 |

*Before* is 8a0b82e for the first two and 692b20d for the others. With its files intact, the killed server of the first
two came back in 1 to 3 s at 8a0b82e too, so the scenario removes them.

What we got wrong on the way:

- **Letting every worker in every 5 s**, to keep the job moving. Eight steps of 2.2 MB in 5 s was all that the joiner could take. Workers now
  take turns as the headroom allows, and the guarantee was one step each in 15 s ([now 12](#two-yields-in-a-row)). A joiner too slow even for that does not
  gain: progress within 30 s comes first, and such a machine should be replaced.
- **Calling a joiner near once everything was sent.** Up to 16 MiB was still on the link, and commits then waited seconds for it. Judging
  by how recently it was sent failed too, since a burst is always recent. Near now means that what is left is no more than it wrote
  in the last quarter of a second, or 256 KiB.
- **Measuring a commit's wait from when its entry was sealed.** On a slow link a moving queue was 15 s long, and the master took that for a hung
  disk. The wait now counts from the last commit.
- **Hearing a peer only by whole frames.** A frame of a few megabytes on a shared slow link was seconds of silence. Part of a frame now counts.

A small shard had a further cause. A fresh snapshot was written only after 64 MiB of log, and the allowance was as large, so a
2 MB shard's joiner replayed thirty times its size. Both are now a quarter of the snapshot, and at least 2 MiB (864dcc3). In one run each, the saturated
`count` case took 2.3 s, and the slow joiners 27 and 30 s. A server that moved on 9 MB/s links was in sync within 10 s.

Feeding from a backup is still not built. On a slow link or disk the joiner itself is the limit, and another source cannot widen it.
In the saturated case it could save only part of those 2.3 s, and on large shards the quarter estimated above. That does not pay for a second kind of stream.

## A quarter, and not half

On saturated links, the neighbour that leads two shards also feeds the joiner. Each byte of log costs it a second backup and the other shard's entries too, so the joiner got 1 to 3 MB/s of 9, and gained on the log at half of that.
The log may now grow by a quarter of what the joiner writes. If the joiner itself is the limit, the training lost should be the same at any share, and the shard is whole sooner.

| Case | Half | A quarter |
| --- | --- | --- |
| `bench/slow_server.py DATA/train link`: seconds from the fault until all are in sync, on a quiet machine | 18.9 (14.1-23.9), 15 runs | 15.6 (14.1-19.3), 14 runs |
| The same for `disk` | 18.2, 17.4, 18.3 | 16.7, 16.1, 16.7 |
| `slow-joiner-count` on a busy host: seconds until in sync, and the longest stall | 34 and 15; 83 and 20 | 18 and 12; 70 and 15; 87 and 15 |
| `slow-joiner-mf`, likewise | 39 and 15; 50 and 15 | 64 and 23; 41 and 17; 30 and 15 |

The slow joiners are bound by each worker's step in 15 s, and show no difference beyond their noise. An eighth did no better than a quarter, in six runs each on a saturated host. Large shards were not measured again.

## Two yields in a row

On a loaded machine `slow-joiner-count` twice broke the promise of progress, with stalls of 30.1 and 30.5 s. That is two yields of 15 s, and with a yield of 10 s one run stalled for 21.6.
We did not trace how they chain. Perhaps a step that was sent without a read starts its own deadline, or a task waits for one that yields later.

| Longest yield | Runs of both slow joiners | Seconds until in sync | Longest stall |
| --- | --: | --: | --: |
| 15 s | 4 | 16 to 29 | 13.9, and the two failures |
| **12 s** | 10 | 16 to 36 | 12.5 |
| 10 s | 8 | 40 to 103 | 21.6 |

At 10 s the forced steps take most of what the joiner can write. At 12 s two yields leave 6 s of the promise. The chains [were traced and bounded later](bugs/slow-joiner-stalls.md).

## Repeated work

A primary no longer checks its own entries again when it applies them, and rebuilding a ledger no longer unpacks sums.
The ledger's check was 0.35% of the profile, and the gain is within the noise. `server_load`, million keys per server CPU-second,
before and after all the changes on this page, alternately:

| Keys in a frame | Before | After |
| --: | --- | --- |
| 400 | 20.5, 19.3, 16.9 | 20.8, 19.1, 15.9 |
| 1,700 | 33.3, 35.7, 34.2 | 34.0, 40.9, 36.5 |

The target of 26 at 400 keys is still missed.

## A destroyed server, in 0.1.0

Until its successor has caught up, a neighbour leads two shards and the job runs slower. With a spare machine at hand,
that lasts **6.5 s** (5.0-6.8) and costs **3.1 s** (1.7-3.6) of training, besides the stall. With none, a server that
came back with its disk after 40 s cost 12 s, in one run.

These are six losses with 800 workers and four saturated one-core servers of 62.5 million weights, each behind a tunnel
on its own core, on the **overloaded** Zen 4 machine. The script needs root.

```sh
nightjar generate clicks --out DATA --rows 8000000 --files 200 --tail 0.4 --zstd
taskset -c 0-11 unshare --net bench/lost_server.py DATA/train --workers 800    # And --away 40.
```

## The finer rules

The manual states the rules that a user needs. These complete them.

- A worker waits for a joiner at most 12 s, and nobody waits while a task has sent no step for 18 s.
- Among spread replicas, the lead moves only off a machine that leads two shards.
- The primary sends a new replica the log from where the two logs differ, or only the rows that changed if that is under half as much. When little is left, commits wait for the new replica too, and the master adds it to the in-sync set. In a ring, the server takes its lead back once it has caught up on all its shards.

When a server is lost, the master takes it out of the in-sync set of each of its shards. The remaining replicas commit again once the master has heard that they all work. Until then, the lost server's disk still counts as up to date.

The master then starts a new server process. Every new process begins outside the in-sync set, and catches up on what its disk lacks while training goes on. A server that restarts on its own disk usually needs only the end of the log. One with an empty disk, or one that was away for long, gets the whole shard.

In a warm start, an empty replica copies the shard from its primary and not from the parent model, so that it does not wait for storage. It reads the parent model only if no primary contacts it within 5 s.

Catching up competes with training:

- A server that is catching up on one shard leaves half of its link to its shards that are already in sync.
- If the log grows faster than the new replica can fetch it, training slows down until the replica gains on it. At the slowest, each worker takes one step in 12 s.
- If the replica falls behind even then, it starts over, so that the primary can drop the old log. On a slow link it is put on [probation](../docs/reference/liveness.md#probation).
- A stream that has trickled for 12 s gets a new connection, since TCP may keep one slow after its link has recovered.

Sometimes a machine falls silent and no other machine can take its server. If each of that server's shards keeps two replicas without it, the master only takes it out of the in-sync sets, and does not end its process. If the machine wakes, the server catches up from the rows that it still has in memory.
