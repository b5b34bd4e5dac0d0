# A new attempt waits behind full queues

**Found by** a model acting as an independent tester, at 3b752781. On links of 20 Mbit/s, a killed worker's task stood still for 56 to 59 s while the others went on.

**Cause.** A primary took steps until 32 MiB were uncommitted, which took 27 s to replicate. The fence, the successor's Hello and its first step each waited behind such a queue.

**Fix.** The limit is what the replicas have lately committed in 2 s of work, between 2 and 32 MiB. A worker whose last step is committed may always send another, and nothing jumps the log.
Pausing by the age of the oldest entry was the first idea, but workers with quick links would fill the whole queue before any entry was old.

**Cost.** A new primary starts at 2 MiB, and its limit grows by all that it commits quickly.

**Tests.** `tests/bugs/waits/new-attempt-waits-behind-full-queues.py`, whose stall fell from 54 and 57 s to 6 s.
`Stalls.NoTaskEverStandsStillForThePromiseOnSlowLinksAndDisks` draws links, syncs, workers and checkpoints apart, and times every gap, calm or not. Its longest fell from 64 s to 10 s.

**Speed.** Three alternate runs of `train` with its defaults, on 32 idle EPYC cores. The later commit also has the bounds on spans and lots, writes of 8 MiB, and many unrelated fixes. Nothing was timed on several machines.

| Input | bb927ef7 | 75185728 |
| --- | --- | --- |
| `lr`, 60 million rows of `generate clicks` | 28.3 (the first run, unexplained), 2.2, 2.5 s | 2.3, 2.3, 2.4 s |
| `deep`, 30 million rows of `generate ads` | 43.9, 39.7, 39.2 s | 38.9, 38.3, 39.1 s |
| Its held-out log loss | 0.11958 to 0.11962 | 0.11960 to 0.11965 |
