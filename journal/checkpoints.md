# Checkpoints: costs that follow the change

## The problem

Every fault test had used small shards. With gigabytes, tests and a review of the code found these:

- A replica that came back just after its primary's snapshot found the log gone, threw its disk away, and was sent everything. Dialling any joiner also made the primary write a whole snapshot.
- A catch-up took 5.1 times the shard on disk, and a snapshot 55% more memory than the manual said.
- One thread wrote both the log and the snapshot, so each piece of a snapshot held a sync up.
- At 2²⁸ rows, rebuilding the index stopped a server for 6 s, and it was replaced. So was the backup that took over.

## The design

A replica's disk holds a snapshot, some deltas, and the log after them. Each row has a one-byte *stamp*: the generation in which it last changed.
A generation is a short stretch of the log. So a replica can make a delta since any recent entry, from its memory.

**A delta holds whole rows, so it fits any state within its span.** We had planned a log entry that cuts a checkpoint on all replicas at once, with a dirty bit for each row. That observation made it needless:

| | A cut in the log (not built) | Stamps |
| --- | --- | --- |
| The log | A new kind of entry, which closes the open window | Unchanged. A delta carries the window. |
| Who writes when | All replicas of a shard at once, or they keep old rows for longer | Each in its own time |
| A returning replica is sent | All deltas since its last cut, with busy rows in each | One delta since its last *entry* |
| If the primary has made a new snapshot meanwhile | The deltas are gone | No difference |
| Cost for each row | A bit | A byte |

The plan would be needed for a cut that all *shards* share, as a job that publishes while it runs needs. That can be added on top.

## The rules

`storage_budget.h` has the amounts. S is a snapshot's size, and M the shard's memory, which includes its index. In a large shard:

- **A checkpoint is due** when deltas and log reach 3 M − 2.5 S − 64 MiB: from S/2 without an index to about S with one. It is a delta if all deltas then stay under half of that, and else a snapshot. Shards under about 600 MB keep the old rule, 1.5 to 1.75 S.
- **It is written** at three bytes for each byte of log, on a thread of its own. Two snapshots and the log that came meanwhile take the other 2.5 S. A third thread reads for joiners.
  One that begins late, as after a restart, first makes up for the log that is already there.
- **Old rows** are kept in pages of one size. From M/8 the checkpoint hurries, and from M/6 the log waits, for 2 s at a time.
- **While a replica is missing or loads its disk,** the others keep as much log as makes a checkpoint due, whatever checkpoints cover it.
- **A returning replica** gets the log, unless that is gone or over twice the delta. For a delta it first cuts its log to what the primary has, and makes a checkpoint of the rest.
  Only then does it take the delta, so its disk is a valid chain at every moment. `CHECKPOINT_BEFORE_CUT` and `DELTA_BEYOND_CHECKPOINT` break these two rules in the Spin model.
- **A joiner restores each piece as it arrives,** and never reads it back. A snapshot is [sent while it is written](mass-preemption.md#a-snapshot-is-sent-while-it-is-written).
- **A damaged delta** costs only what follows the checkpoint before it.

The weights of `lr` have no stamps: a push touches one cache line, and a stamp would be a second. A delta holds them all, so such shards use snapshots and the kept log.
Nor have summed rows under 256 bytes, or AdaGrad rows of one value. We first stamped them, expecting the store to be free. In `row_tables_bench`, applying a key three times went from 22 to 55 ns at width 1. At width 16 it went from 49 to 60, even with prefetching.

A row that no step has changed since its import has a stamp of its own, so a warm start could publish only the others. Files do not hold stamps yet: a replica that has loaded a checkpoint cannot tell.

## The index

Up to a million keys the hash table is rebuilt at once, which takes milliseconds; moving them made numbering a quarter slower. A larger one doubles in place, from its last bucket down: bucket i becomes 2i and 2i + 1, where no unmoved key lies any more. Each new key moves sixteen old ones. A search pays one comparison to learn which half of the move its hash is in.
We considered building a second table beside the first. It would hold 24 bytes a key at its peak, and its first thousand random writes would fault in all of its pages at once.

Two more stalls hid there. Cancelling a former primary's few reserved rows cleared the whole table, and now removes only those keys. And a backup indexed 8 million rows at a time; once its table is that large, it now indexes rows as they come.

## Measured

`bench/checkpoints.py`: one shard of 16-wide AdaGrad rows, with Zipf keys whose busy rows are scattered, at full speed. Three servers and three workers shared three cores and one disk, on a host at a load of 27 to 300.
Each line is one run, so trust the bytes and not the speeds. The disk had no room for 4 GB; `--snapshot-bytes` was scaled with the shard.

| Code | Shard | Zipf | Peak memory | Peak disk | Speed while any replica writes | Shards moved after a reboot of 10 s |
| --- | --: | --: | --: | --: | --: | --: |
| Before (fd7d2e81) | 1.2 GB | 1 | 1.42 | 3.69 | 51% | 1.76 |
| 9ec1a1c9 | 1.2 GB | 1 | 1.15 | 2.63 | 66% | 1.86 |
| The first version, due at S/2 | 2.6 GB | 1 | 1.11 | 2.37 | 46% | 1.85 |
| Due at 3 M − 2.5 S, with fewer copies | 2.6 GB | 1 | 1.10 | 2.61 | 71% | 1.43 |
| The same | 2.6 GB | 1.2 | 1.04 | 2.49 | 92% | 0.77 |

While an empty replica was rebuilt, the fourth kept 76% of its speed without a checkpoint, and 94% of its mean speed. `server_load`, which is `lr`, took 1.5% more server time for a step, within the noise of three alternate runs.
Its slowest 1% of reads were slower in all three, by 30 to 130%, under a rising load. Its log never waited for a checkpoint. We did not find the cause.

**Two aims were missed.**

- *A fifth of the shard after 10 s away.* The master replaces a server that is silent for so long, even a paused one, so its successor first loads the disk. By then it lacks 25 to 55 s of log at 50 MB/s, and the figure also counts all that is logged until it is level.
  In no run was a delta under half of that log: a row is four times its gradient, and the tail is long. Deltas pay where few rows are busy; a unit test moves under an eighth of a shard after two shards of log. A replaced server that kept its memory would lack only 500 MB.
- *85% of the speed,* on cores that are all busy.

**The disk's bound has a price.** Where nearly all rows keep changing, a large shard writes 1 to 2 bytes of snapshot for a byte of log, and wrote 0.6 before. A `--snapshot-bytes` of half the shard restores the old pace, and the old use of disk.

**A reboot broke the bound.** Under load, `test_large_shard.py` saw 928 MB for a shard of 300. We suspected the log that the primary keeps for the joiner, but the fullest disk was the rebooted backup's: two snapshots and 371 MB of log.
A snapshot that began late was still allowed S/3 of new log, and a joiner writes batches of 16 MiB that count only once applied. At a load of 160 to 230:

| | Peak disk of each run, MB |
| --- | --- |
| Before | 907, 900 |
| A late snapshot makes up for it | 874, 851, 875 |
| And 64 MiB are set aside | 812, 820, 799, 806, 815, 802 |

Setting S/4 aside would have cost large shards a third more snapshots. By the same sums a primary could pass the bound too, so the last two rows also keep S/3 less log for a missing replica, and no more for one that is loading. Such a replica needs a snapshot sooner.
A checkpoint that stalled while the log's writes succeeded also passed the bound, since the log waited only 2 s at a time. It now also waits for the checkpoint's next piece.

**So did one that only crawled,** since each write to the log took all that had queued up. In a unit test with 3 s for a write, the disk held 3.17 shards. We had left that, for fear of [stopping commits](bugs/snapshot-holds-commits.md).

| Option | Verdict |
| --- | --- |
| The log waits until the checkpoint has caught up. | Not built. One that began late would stop commits for most of its length. |
| **A log that is ahead gets no further ahead.** | Taken: 2.74 shards, with twice as many steps queued. A write takes only what the pieces since the last have earned, but at least one entry. The next waits until the checkpoint has written three times as much. |

A backup may now wait for many pieces, none of which is slow, and the master would take it for hung. So a wait of over 2 s is reported as a slow write.
Two excesses remain on a slow disk, since ending them takes the first option. A checkpoint that begins late, after a restart, does not make up for that. And old rows can pass M/6, since they go only when the scan reaches them.

Two smaller findings. The reader of files read every record over a megabyte twice, since it dropped what it had read ahead.
And holding old rows to 70 MB in a shard of 1.1 GB lowered its peak only from 1.37 to 1.27 GB under even keys. We kept M/6, since less makes checkpoints hurry sooner.

## Cheaper snapshots of embeddings

We set out to shrink the deep night's checkpoints, and found that much of what we had taken for them was [the log and its zeros](disk.md#the-zeros-were-a-third-of-a-deep-jobs-writes). Three changes remained.

- **Counts are stored without their free entries,** which are a third of a page on average. A smaller snapshot also leaves a large shard room for more log, so it takes fewer.
- **Rows go straight into their chunk,** in one copy for a block. They were copied one by one, and then again.
- **Keeping an old row missed the cache twice,** for its bit and for its place in a page. Both are now fetched ahead.

`embedding_bench`, with 20 million rows and 30 million counts, half of the ids in each, one run of each build in turn:

| | Before | After |
| --- | --: | --: |
| The snapshot | 1,155 MB | 1,029 MB |
| CPU time to make its chunks | 556 ms | 368 ms |
| Applying an id without a snapshot, and during one | 78, 96 ns | 80, 84 ns |

The first change gives the bytes, the second the time for chunks, and the third the last row. In the first eighth's shards, counts were about half of the bytes, where here they are a fifth.

We considered letting the log grow with a shard's memory, and not with its snapshot. A large `lr` table with few weights in use would then replay gigabytes after a restart.

`bench/checkpoints.py --gigabytes 2.7` at 11a0d337, one run on three cores at a load of 74. There was again no room for 4 GB.

| | Measured | Aim |
| --- | --: | --: |
| Peak memory; peak disk | 1.13; 2.73 | 1.25; 3 |
| Speed while any replica writes a checkpoint | 74% | 85% |
| While an empty replica is rebuilt | 78% | 85% |
| Shards moved after a [pause](set-aside.md) of 10 s; after a reboot | 0.38; 1.26 | 0.2 |

The speeds say little on such a host: the code before these changes kept 91% in a run with 1.2 GB.

Under even keys, a shard of 1.08 GB of wide rows peaks at 1.37 GB, and at 1.16 without checkpoints. Staying within the rows and 128 MiB, as the manual of 0.3.0 said, would by calculation take three times the pace.
The manual now allows such a shard 1.49 GB.

## No deadline for a rebuild

The known issues said that nothing bounds the time to rebuild or reload a large shard. That is now a limit. The time is the shard's bytes over the speed of a disk or link, and a deadline could only start the same work again.
What can be bounded is: a load or a joiner that stands still is replaced, and training yields so that [a joiner gains on the log](catch-up.md).
`Progress.ALoadThatShowsProgressMayTakeAnyTime`, `Progress.AServerThatHangsWhileItLoadsGoesWithinThePromise` and `Progress.AJoinerThatGetsNowhereIsNamedAndThenReplaced` hold the master to that.

## The finer rules

The manual states the rules that a user needs. These complete them.

A replica takes a checkpoint once its deltas and log together are larger than both `--snapshot-bytes` and half a snapshot.
