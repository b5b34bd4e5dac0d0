# A folder's first job, interrupted just before its swap, was trained again

**Found by** a model acting as an independent tester, at 317b653. The same command started from nothing, instead of resuming.

**Cause.** A folder without `report.json` lists every version as an earlier one, so the job's own looked rolled back.

**Fix.** With no current version, the job counts as unpublished, as it does for the master.

**Cost.** None.

**Test.** `tests/bugs/trained-once/first-night-trained-again.py`, which fails without the fix.
