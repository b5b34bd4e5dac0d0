# A cursor that overlaps the step before counts rows twice

**Found by** a model acting as an independent tester. 1,970 of 20,000 rows were in the model twice, with exit 0.

**Cause.** As in [skipped-step-loses-rows](skipped-step-loses-rows.md).

**Fix.** The same check.

**Cost.** See there.

**Tests.** `tests/bugs/exactly-once/overlapping-cursor-counts-twice.py`.
