# A pause inside a write, and one lost machine, lost a job

**Found by** a model acting as an independent tester.

**How it showed.** With two replicas in sync, the primary paused while it wrote an entry that its backup had saved. The master ended it, and the backup's machine was lost. The disk that was left had every acknowledged update, but the job failed.

**Cause.** The backup's bound had to count that entry. Only the paused process knew that it was never committed, and that knowledge ended with it.

**Fix.** Each replica notes its last synced entry in memory that its agent keeps, before it tells anyone. The next attempt on that machine reports the note, and the master lowers the commit bound to it if that attempt was in sync to its end.
The note does not come from the disk, so it still exposes one that was rolled back. It is the proof that a failed replica already gave, and it covers crashes and hangs too.

| Other options | Why not |
| --- | --- |
| Keep a silent server until it speaks | A shard with one other replica would stand still for good. |
| Wake a stopped process before ending it | It covers one kind of pause, and needs a guess at how long to wait. |
| With two in sync, send an entry only after syncing it | Commits would take two syncs in a row, and a pause during a failover would remain. |

**Cost.** Three stores to memory for each write of the log.

**Left.** The note ends with its agent. A machine that loses power has no more proof than [before](../lone-disk.md).

**Test.** `tests/bugs/replicas/pause-in-write-and-one-loss.py`, which failed without the fix. `LossCheck` no longer excuses this in the simulator, and Spin's `WORD_FROM_DISK` shows that the note cannot be read from the disk.
