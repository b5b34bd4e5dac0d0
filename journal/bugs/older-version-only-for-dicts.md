# A scorer said version 1, and scored files by version 2

**Found by** a model that tested the fixes. `columns` and `lookup` disagreed with `version` too.

**Cause.** [A fix](bad-request-undoes-rollback-for-files.md) gave the version before only to calls with values in memory.

**Fix.** Everything follows the version that the latest call got. No version is kept across its own rollback, so a short request cannot return to one.

**Cost.** None.

**Test.** `tests/bugs/serving/older-version-only-for-dicts.py`, which fails without the fix.
