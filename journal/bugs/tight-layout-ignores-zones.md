# With tight memory, a shard started in one zone

**Found by** a model acting as an independent tester, at 99f2ece. Eight servers on seven machines in two zones were laid out as `aaabaabb`.

**Cause.** The layout dealt machines in the order of their domains, so one domain's became neighbours in the ring.

**Fix.** It then swaps servers for as long as fewer shards end up in one domain.

**Cost.** None.

**Test.** `tests/bugs/placement/tight-layout-ignores-zones.py`, which fails without the fix.
