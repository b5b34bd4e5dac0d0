# Stalled writes lost the last replica

**Found by** a model acting as an independent tester, on real processes.

**Symptom.** Two disks took no write for 25 s, and the third machine was lost. The master killed the last replica, whose disk then never met the commit bound.

**Cause.** The bound counted entries that were only in memory.

**Fix.** The bound is the term and index of a synced entry, and a last replica ends only if its disk meets it. See [the rules for ending a server](../ending-a-server.md), which has the cost.

**Tests.** `tests/bugs/replicas/stalled-writes-lose-last-replica.py`, and `simulate --weather one-loss`.
