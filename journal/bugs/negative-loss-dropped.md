# A negative loss showed as 0

**Found by** a model acting as an independent tester, with a custom worker whose steps had a mean loss of -0.4.

**Cause.** The master kept the largest sum of losses that it had seen, so the sum could never fall.

**Fix.** It takes the sum of the shard that has counted the most rows. The loss of a step without rows shows with the next row.

**Cost.** None.

**Test.** `tests/bugs/reporting/negative-loss-dropped.py`, which fails without the fix.
