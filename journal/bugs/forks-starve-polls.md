# Frequent forks kept a scorer on its old version

**Found by** a model that tested the fixes. With `report.json` taking 2 s, and a fork every half second, every poll was ended.

**Cause.** [A fork](fork-freezes-thread-pool.md) ended the read after waiting for a second.

**Fix.** It ends only a read that has lasted 5 s.

**Cost.** A fork may wait that long.

**Test.** `tests/bugs/threads-and-forks/forks-starve-polls.py`, which fails without the fix.
