# Two replicas wait for a third machine

**Found by** a model acting as an independent tester. Three servers with `--replicas 2` lost one of three machines, and the job stood still.

**Cause.** In such a ring, a server needs a machine apart from both its neighbours. An odd ring cannot have that on two machines, and an even one only if the right machines are left.

**Fix.** On a cluster, a job with two replicas and more than two servers is always spread. Each replica is then a server of its own, which needs only a machine apart from one other.

**Cost.** Twice as many server processes, all listed in status. They hold the same bytes. A job that an earlier release began keeps its ring.

**Tests.** `tests/bugs/placement/odd-ring-waits-for-third-machine.py`, `OfferTest.TwoReplicasAreSpreadOnAnyCluster`, `Placement.TwoSpreadReplicasGoOnWithAnyTwoMachines`.
