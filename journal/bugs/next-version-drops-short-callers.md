# The next version broke the callers that lacked a new column

**Found by** a model that tested the fixes, by reading the code. With callers of both kinds, the short ones raised from the second version after the column came.

**Cause.** A load frees one of the two versions in memory. It kept the older only if the very last call had needed it.

**Fix.** It keeps the older if any call has needed it since the folder last changed.

**Cost.** That version scored all calls during the load, and after one that failed. [Both are now kept](damaged-version-brings-back-oldest.md).

**Test.** `tests/bugs/serving/next-version-drops-short-callers.py`, which fails without the fix.
