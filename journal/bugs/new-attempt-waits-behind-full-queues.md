# A new attempt waits behind full queues

**Found by** a model acting as an independent tester, at 3b752781. On links of 20 Mbit/s, a killed worker's task stood still for 56 to 59 s while the others went on.

**Cause.** A primary took steps until 32 MiB were uncommitted, which took 27 s to replicate. The fence, the successor's Hello and its first step each waited behind such a queue.

**Fix.** The limit is what the replicas have lately committed in 2 s of work, between 2 and 32 MiB. A worker whose last step is committed may always send another, and nothing jumps the log.
Pausing by the age of the oldest entry was the first idea, but workers with quick links would fill the whole queue before any entry was old.

**Cost.** A new primary starts at 2 MiB, and its limit grows by all that it commits quickly.

**Tests.** `tests/bugs/waits/new-attempt-waits-behind-full-queues.py`, whose stall fell from 54 and 57 s to 6 s.
`Stalls.NoTaskEverStandsStillForThePromiseOnSlowLinksAndDisks` draws links, syncs, workers and checkpoints apart, and times every gap, calm or not. Its longest fell from 64 s to 10 s.
