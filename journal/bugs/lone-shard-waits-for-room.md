# A shard that could not commit waited 5 s for room

- **Found by:** a run on twelve real machines, in which two machines of a ring froze. The job stalled for 17 s, and for 5 s of those no machine "had room".
- **Cause:** free room is measured by the job's planned size. Room for today's size, and room that other processes must give up, came only from a search. That began after 5 s, in case the lost machine was only restarting, and then only at the next survey.
- **Fix:** a shard on fewer than two machines gets that search in the review that finds its loss. Tasks and third replicas still wait.
- **Cost:** where room is short, a pause of two machines that lasts 2 to 7 s now moves a worker, or starts a copy on a small machine.
- **Test:** `Room.AShardThatCannotCommitGetsRoomAsSoonAsItsLossIsKnown`. With a worker in the way, the second replica was in sync 5.1 s after the verdict, and is now within 0.5 s. The test's copies take no time.
- **Left:** the copy itself. See [the arithmetic](../mass-preemption.md#where-a-lone-shard-breaks-the-promise).
