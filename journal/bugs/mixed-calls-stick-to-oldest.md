# A scorer with old and new callers fell back to its oldest version

**Found by** a model acting as a tester of the fixes. With no fault, up to 18 of 30 scorers were at version 1 after a refresh to version 3.

**Cause.** The current version [was freed before the load](damaged-version-brings-back-oldest.md). A call without the new column then made the scorer give that load up.

**Fix.** Both versions stay. While other calls get the current one, a call that the older one serves holds up no later version.

**Cost.** Three versions are in memory during such a load.

**Test.** `tests/bugs/serving/mixed-calls-stick-to-oldest.py`, which fails without the fix.
