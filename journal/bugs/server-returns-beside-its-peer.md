# A server was moved away from its peer and put back, again and again

**Found by** the simulator, in 1 of 100,000 seeds with long jobs, at 1592eee. A shard was left with one copy, and the job stood still for 30 s.

**Cause.** The move was made because a sound machine was free. That one held a peer's old files, so placement ranked a machine with a full disk above it, and then preferred the place beside the peer to that.

**Fix.** No server is placed beside a peer while a sound machine can take it.

**Cost.** None.

**Test.** `simulation_beside_peer`, which fails without the fix. It is one seed, so other changes may take it elsewhere.
