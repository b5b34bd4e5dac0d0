# One log for weights and clocks, copied under the master's membership

## The problem

Three things must agree after any crash: the weights, the clocks that say which updates are in them, and
the attempt that may add more. Angel restores weights from a snapshot and clocks from its master, so a
restored server vouches for updates that it has lost. Any design with two sources has that window.

## Decision

The ledger is part of the shard. One log changes both, one snapshot holds both. The master never tells a
server a clock, and a new worker asks the shards, not the master, where to resume. That last part was a
change from the first plan, in which the fence's reply carried cursors to the master: a second fence reply,
after a master restart, could then differ from the first. The worker's own greeting cannot go stale, since
only that process may push under its attempt, and it pushes nothing until all shards have answered.

## Options for copying

| Option | Copies needed to survive one loss | Why not |
| --- | --- | --- |
| Raft in each shard | 3, and a second loss stops it | 64 elections beside a master that must decide membership anyway. Two servers cannot work. |
| Chain replication | 2 | Halves the primary's sending, but adds a hop and a sync in series to every commit. Not built. |
| All in-sync copies, membership in the store | 2 | Chosen. One slow copy holds commits until the master removes it, which puts weight on failure detection. |

These were weighed on paper. A stalled backup is now dropped early (`slow-backup.md`), and one backup forwards to the other (`server-cost.md`). Three copies is the default for the reason of arithmetic: lose a tenth of the
machines at once, and with 64 shards the chance that one has no copy left is 1 − 0.99⁶⁴ = 47% for two copies
and 1 − 0.999⁶⁴ = 6% for three.

## Two numbers, not one

The plan had one epoch, with copies refusing older ones. Working through it gave two faults.

- A backup that hears of epoch e + 1 before its primary refuses entries from a primary that has not changed.
  Every membership change would break all streams, a half-sent snapshot included.
- Keeping streams across epochs when the primary is the same is unsafe. P leads in e, misses e + 1, in which
  N cuts B's log, and leads again in e + 2. P still believes B's old acknowledgement, and commits an entry
  that B no longer has.

So the *reign* changes only with the primary and is what copies compare; streams live as long as it does.
The *epoch* counts all changes and guards only a joiner's admission.

## Nothing about reigns is stored on a server

A restarted copy has forgotten which reigns it saw, and an old disk would lie about it anyway. Members are
therefore processes, (server, attempt), and a probe names the attempt that it is meant for. A zombie primary
knows only the old attempt, so it cannot collect an acknowledgement from the new one. Old, empty and intact
disks all take the same path.

## Details that matter

- A joiner must hold the primary's *tip* at the moment commits began to wait for it, not its commit index. A
  freshly promoted primary does not know how much of its inherited tail was acknowledged.
- A joiner reading the log from disk never reaches a moving tip: by the time a read returns, more has been
  committed. Commits start to wait for it when one read has covered all that was applied when it was issued.
- Recovery syncs what it has read. After a kill without power loss, the tail may be only in the page cache.
- A primary that finds its own log or snapshot rotten while feeding a joiner writes a new snapshot from
  memory. Failing the copy was the first idea, but it may be the only one left.
- A copy told to drop entries that it has already applied goes out of service. Following the primary would be
  easy, and would hide the loss of acknowledged data.

## Entries and snapshots, as built

- An entry gathers steps while the one before is on its way, or for up to 0.4 s if nobody waits for it. The primary adds up its pushes to each key within one window, and a backup applies many windows at a time.
- The log names a sparse row by its number, so only the primary looks keys up.
- Among spread replicas, the primary itself sends a forwarded entry that is not acknowledged in 0.3 s. A backup is dropped only if it also took twice as long as the others.
- After a [checkpoint](checkpoints.md) a replica drops the log before it, except what a replica that is catching up needs. One that makes no progress for 10 s loses that claim, and one that has written nothing for 5 s slows nobody.
- Rows that change ahead of the snapshot keep their old values in memory. Beyond a sixth of the shard and 64 MiB the log waits, so a slow disk costs time and not memory.
- After a failed write or sync, a file refuses all further writes. A server locks its folder, and its successor waits for that lock.

## The finer rules

The manual states the rules that a user needs. These complete them.

- Each log write is padded to a whole block, so that a torn one cannot spoil those before it. That padding counts towards the next snapshot. A log that is cut inside a block goes on in a new segment, whose name says where the one before ends.
- A server writes one snapshot at a time, unless another log is half as long again. While a snapshot lags behind the log, or keeps many old rows in memory, the log is written only every 2 s.
- The master saves each change of a shard's primary or in-sync replicas before anyone hears of it. A new primary commits an entry of its own term before it serves.
- Even a refusal waits for a commit, so a replaced primary gives none.
- A step is one frame to each shard, with its task, attempt and number, its input rows and its updates. A primary logs the task's next step, and acknowledges a repeated one without applying it. It refuses an older attempt, a gap, a cursor that does not begin where the last ended, other rows under a known number, a foreign key and a value that is not finite. Shard 0 hands out [turns](../docs/reference/learning.md#steps-and-turns).
