# A scorer with old and new callers dropped the version that the old ones needed

**Found by** a model that tested the fixes. Within seconds, every request without a new column failed.

**Cause.** The [fix before](bad-request-undoes-rollback.md) swapped the two versions with each kind of call. A poll that came between took the older one for the newer, and freed it.

**Fix.** The versions no longer swap. The current one stays current, and only a call that lacks a column gets the one before.

**Cost.** None.

**Test.** `tests/bugs/serving/mixed-callers-lose-old-version.py`, which fails without the fix.
