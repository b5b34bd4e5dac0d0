# A fork waited for a load from storage that hung

**Found by** a model that tested the fixes. The fork had not ended after 30 s.

**Cause.** [A fork](fork-freezes-thread-pool.md) ended only the read of `report.json`.

**Fix.** It also ends a load from remote storage that has delivered nothing for 5 s.

**Cost.** That poll counts as failed. A fork still waits for a load that moves.

**Test.** `tests/bugs/threads-and-forks/fork-waits-for-dead-load.py`, which fails without the fix.
