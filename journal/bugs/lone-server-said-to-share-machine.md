# Status said that a lone server shares its machine

**Found by** a model acting as an independent tester. After a power cut, one of a shard's two machines stayed away. Status rightly named that machine, but also said that the other server "shares that machine with another copy, until one is free". It was alone there, in a cluster with free machines.

**Cause**, by reading. `Absence` says so of every server that is neither in sync nor joining. But a new master leaves a shard's configuration as it is until it has heard from that shard, so a successor may simply not be listed yet.

**Fix.** `Absence` says so only if another of the shard's servers is on that machine.

**Test.** `tests/bugs/reporting/lone-server-said-to-share-machine.py` fails without the fix.

**Cost.** Not timed.
