# The example that serves a custom model mixed two versions in one answer

**Found by** a model acting as an independent tester, at 317b653. A version that arrived between two lookups gave scores of neither.

**Cause.** `encode` and each `lookup` took the current version anew, and nothing could hold one across calls.

**Fix.** Rows remember the version that encoded them, and `lookup` takes them as `as_of`. Comparing the version's number before and after would miss a rollback that is undone meanwhile.

**Cost.** Rows from `encode` keep their version in memory.

**Test.** `tests/bugs/serving/custom-serving-mixes-versions.py`, which fails without the fix.
