# An impossible date in a path crashed the master

**Found by** a model acting as an independent tester. It was a regression of 4f276e4d. After `01-06-2024_0301.csv`, the night `02-06-2024_0235.csv` failed at its export.

**Cause.** The year and the time read as 35 February. That is a smaller number than 1 March but a later day, so the count of later stretches wrapped around.

**Fix.** Only a real day can make a backfill.

**Test.** `tests/bugs/days/impossible-path-date-fails-job.py` fails without the fix.
