# A machine that lost power early in a job kept its replicas for ever

**Found by** a model acting as an independent tester, at 317b653. They stayed through every later job.

**Cause.** That of [power-cut-blocks-later-nights](power-cut-blocks-later-nights.md).

**Fix.** The same.

**Cost.** None.

**Test.** `tests/bugs/replicas/power-cut-leaks-replicas.py`, which fails without the fix.
