# After a short cut, all replicas stayed in one zone

**Found by** a model acting as an independent tester, at 99f2ece. A zone was cut off for seconds, and 90 s after its return all three replicas were still in the other.

**Cause.** Domains counted only when a server was placed, and not when moves were planned.

**Fix.** A shard that is wholly in one domain moves one server to another, if that confines no other shard. No other planned move may confine more shards than before.

**Cost.** One more copy of a server when a domain returns.

**Test.** `tests/bugs/cluster/zone-never-regained.py`, which fails without the fix.
