# After a short cut, all replicas stay in one zone

**Found by** a model acting as an independent tester, at 99f2ece. A zone was cut off for seconds, and 90 s after its return all three replicas were still in the other. **Still open.**

**Cause.** Domains count only when a server is placed, and not when moves are planned.

**Tried.** In c5fb64d, a shard that was wholly in one domain moved a server to another. That [stopped or slowed healthy jobs](zone-move-stops-job.md) where the other domain was badly connected, and did nothing with two replicas, so it is undone.
A sound move must first try the links from the workers, and back off by domain and not by machine.

**Test.** `tests/bugs/placement/zone-never-regained.py`, which is expected to fail.
