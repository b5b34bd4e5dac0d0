# Five servers stand still on two machines

**Found by** a model acting as an independent tester. Three of five machines were lost one by one, and the job waited for a third.

**Cause.** Two neighbours in the ring were on one machine, and the next two on the other. Either place for the fifth would have put a whole shard on one machine, and no placed server ever made way.

**Fix.** When a shard is confined to one machine, the middle one of its servers moves, after a withdrawal. Its neighbours stay, so that confines no other shard.
If it is some shard's last replica, the first one moves instead. That may confine the shard before, so the trouble travels one way round the ring until it meets a middle server that is free.

Keeping neighbours apart from the start would not do: an odd ring on two machines must have one such pair, and keeps it when a third machine comes and goes.

**Cost.** One or more servers are copied while the job, which stood still anyway, waits.

**Tests.** `tests/bugs/placement/five-servers-stall-on-two-machines.py`, and `Placement.ServersMakeWaySoThatEveryShardHasTwoMachines`, which also passed once with 60 orders of loss for each ring of 4 to 9.
