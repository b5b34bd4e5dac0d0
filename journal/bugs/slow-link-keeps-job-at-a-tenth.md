# One slow link holds a job at a tenth of its speed

**Found by** a model acting as a tester. With one of three servers behind 16 Mbit/s and no machine free, a job took 1.6 steps a second of 27.

**Cause.** The master knew only two remedies for a slow server: to move it, and to move its lead. Commits went on waiting for its link.

**Fix.** If the job would be over four times as fast without the server, the master puts it on [probation](../probation.md).

**Cost.** Its shards have two replicas meanwhile. A server that costs less than that stays in sync, and sets the pace.

**Tests.** `tests/bugs/ailing/slow-link-keeps-job-at-a-tenth.py`, and `Probation.TheJobKeepsHalfItsSpeedBesideASlowLinkAndIsWholeOnceThatHeals`.
