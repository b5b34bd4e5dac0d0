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

`storage_budget.h` has the amounts. With S for a snapshot's size, in a large shard:

- **A checkpoint is due** when deltas and log reach S/2. It is a delta if all deltas then stay under S/4, and else a snapshot. Shards under about 600 MB keep the old rule, 1.5 to 1.75 S.
- **It is written** at three bytes for each byte of log, on a thread of its own. The disk then peaks at 2 + 1/2 + 1/3 + 1/16 of S.
- **Old rows** are kept in pages of one size. From S/12 the checkpoint hurries, and from S/6 the log waits, for 2 s at a time.
- **While a replica is missing,** the others keep the last 5/6 S of log, whatever checkpoints cover it. The disk has that room anyway.
- **A returning replica** gets the log, unless that is gone or over twice the delta. For a delta it first cuts its log to what the primary has, and makes a checkpoint of the rest.
  Only then does it take the delta, so its disk is a valid chain at every moment. `CHECKPOINT_BEFORE_CUT` and `DELTA_BEYOND_CHECKPOINT` break these two rules in the Spin model.
- **A joiner restores each piece as it arrives,** and never reads it back. A shard with one replica in sync sends the files that it has, at once.
- **A damaged delta** costs only what follows the checkpoint before it.

The weights of `lr` have no stamps: a push touches one cache line, and a stamp would be a second. A delta holds them all, so such shards use snapshots and the kept log.

## The index

The hash table doubles in place, from its last bucket down: bucket i becomes 2i and 2i + 1, where no unmoved key lies any more. Each new key moves sixteen old ones. A search pays one comparison to learn which half of the move its hash is in.
We considered building a second table beside the first. It would hold 24 bytes a key at its peak, and its first thousand random writes would fault in all of its pages at once.

Two more stalls hid there. Cancelling a former primary's few reserved rows cleared the whole table, and now removes only those keys. And a backup indexed 8 million rows at a time; once its table is that large, it now indexes rows as they come.
