# A shelter puts a shard's copies in one zone

**Found by** a model acting as an independent tester. After one zone lost its machines without workers, a shard had both copies in the other, whose loss then took them all.

**Cause.** The fix of [shelter-never-regained](shelter-never-regained.md) ranked a machine without workers above another domain.

**Fix.** Domains and hosts come first again, and no move to a shelter brings a replica nearer to its peers.

**Cost.** A shard may have all its replicas on workers' machines, in different domains, while a shelter stands free in its primary's.

**Tests.** `tests/bugs/placement/shelter-puts-copies-in-one-zone.py`, `Spread.DomainsAreNotGivenUpForAMachineWithoutWorkers`.
