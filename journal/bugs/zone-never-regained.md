# After a short cut, all replicas stay in one zone

**Found by** a model acting as an independent tester, at 99f2ece. A zone was cut off for seconds, and 90 s after its return all three replicas were still in the other.

**Cause.** Domains count only when a server is placed, and not when moves are planned.

**Tried.** In c5fb64d, a shard that was wholly in one domain moved a server to another. That [stopped or slowed healthy jobs](zone-move-stops-job.md) where the other domain was badly connected, and did nothing with two replicas, so it is undone.
A sound move must first try the links from the workers, and back off by domain and not by machine.

**Fix.** A server moves to a domain that has fewer of its peers than its own. Each such move leaves fewer pairs of peers in one domain, so they end. Three rules make a bad domain cheap:

- A server that moves to another domain by choice takes no lead back until a worker's agent has reached it there.
- A server goes if every machine that runs workers has lost one for it. Before, that took two such machines, so with one the job stood still for good.
- A domain in which a machine was found slow or had trouble, and no other has a server in sync, gets no further healthy server.

**A wrong guess.** At first a machine counted against its domain only once it was marked slow. The mark comes after the choice of a spare, so in 2 of 10 runs the server went to the next slow machine. With its own machine counted, 0 of 6 did.

**Cost.** A domain behind a slow link slows the job once for each master, for 10 to 27 s in those runs. With two replicas nothing moves, since the job would stop during the copy.

**Tests.** `tests/bugs/placement/zone-never-regained.py`, the two of [the first try](zone-move-stops-job.md), and three in `placement_test.cc`. Two in eleven of the simulator's storms have domains.
