# A version that was rolled back went on scoring short calls

**Found by** a model that tested the fixes, by reading the code. A rollback and a version with a new column both fell between two polls. Calls without that column got the version that was rolled back.

**Cause.** The old version was kept for such calls whenever its number was lower.

**Fix.** It is not kept if the folder lists it as set aside.

**Cost.** Those calls raise, as after any rollback.

**Test.** `tests/bugs/serving/rolled-back-version-kept-as-spare.py`, which fails without the fix.
