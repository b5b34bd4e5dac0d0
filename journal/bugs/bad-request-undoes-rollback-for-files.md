# One request that lacked a column put `predict(path)` on a rolled-back version

**Found by** a model that tested the fixes. It stayed there through refreshes.

**Cause.** Files are scored by the current version, which [that request had swapped](bad-request-undoes-rollback.md).

**Fix.** A version that is rolled back is not kept for short requests.

**Cost.** None.

**Test.** `tests/bugs/serving/bad-request-undoes-rollback-for-files.py`, which fails without the fix.
