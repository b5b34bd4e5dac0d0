# A fork during a hung poll still froze a scorer with a thread pool

**Found by** a model that tested the fixes. No request was scored for the 20 s watched.

**Cause.** [The wait](fork-freezes-scoring.md) no longer held the GIL, but other modules' fork hooks held their own locks.

**Fix.** A fork ends a poll's read of `report.json` once it has lasted 5 s.

**Cost.** That poll counts as failed. A fork still waits for a version that is being loaded.

**Test.** `tests/bugs/threads-and-forks/fork-freezes-thread-pool.py`, which fails without the fix.
