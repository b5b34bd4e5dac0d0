# A damaged version sent every call back to the oldest one

**Found by** a model acting as a tester of the fixes. One call that lacked a column, in the life of version 2, was enough.

**Cause.** [A fix](next-version-drops-short-callers.md) freed the current version before the load, to keep the older one and hold no more than two.

**Fix.** A load changes no call's version. The older one is freed first only if no call has needed it since the current one was taken up.

**Cost.** Three versions are in memory during a load, for as long as some calls lack a column.

**Test.** `tests/bugs/serving/damaged-version-brings-back-oldest.py`, which fails without the fix.
