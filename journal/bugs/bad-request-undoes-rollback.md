# One request that lacked a column put a Python scorer back on a rolled-back version

**Found by** a model acting as an independent tester, at 317b653. Whole requests after it got that version's scores too, until the next poll.

**Cause.** A scorer keeps the version before for calls that lack a column. It switched to it for all callers, and only a refresh switched back.

**Fix.** Only the call that lacks a column gets the version before, and never one that was rolled back. A first fix, which swapped back, [had a race](mixed-callers-lose-old-version.md).

**Cost.** None.

**Test.** `tests/bugs/serving/bad-request-undoes-rollback.py`, which fails without the fix.
