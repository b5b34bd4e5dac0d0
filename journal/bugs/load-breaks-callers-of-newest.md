# Calls that suited the newest version raised during a load

**Found by** a model acting as a tester of the fixes. 112 of 489 raised, since the older version needed a column that had been dropped.

**Cause.** That of [damaged-version-brings-back-oldest](damaged-version-brings-back-oldest.md).

**Fix.** The same.

**Cost.** The same.

**Test.** `tests/bugs/serving/load-breaks-callers-of-newest.py`, which fails without the fix.
