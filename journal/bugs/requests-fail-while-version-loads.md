# Requests failed while a healthy version loaded

**Found by** a model that tested the fixes. 265 of 309 failed.

**Cause.** That of [damaged-version-drops-serving-one](damaged-version-drops-serving-one.md).

**Fix.** The same.

**Cost.** None.

**Test.** `tests/bugs/serving/requests-fail-while-version-loads.py`, which fails without the fix.
