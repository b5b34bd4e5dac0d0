# Snapshots of another weights version were deleted

**Found by** a model acting as an independent tester, at 71d9c1c. All nine snapshots of an interrupted job were removed as damaged, so no release could resume it.

**Cause.** `Restore` gave the same error for an unknown version as for damage.

**Fix.** It has an error of its own, for which a server leaves the files alone.

**Cost.** This release cannot resume such a job, and [says so](other-weights-version-waits.md). No release writes another version yet.

**Test.** `tests/bugs/versions/other-weights-version-deleted.py`, which fails without the fix.
