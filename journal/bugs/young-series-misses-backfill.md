# A backfill took the level back in a young series

**Found by** a model acting as an independent tester, at ca09daa0.

**How it showed.** After a history in one job, or with nights trained newest first, an old night left the model at 0.80 of tomorrow's clicks.

**Cause.** [A backfill](backfill-takes-level-back.md) was known only by dates that had gone on from job to job. A job of a week or more recorded no dates at all.

**Fix.** Such a job records its first and last date. While no column's dates have gone on, any dates that are new to the series can show a backfill. The script now gives 0.99.

**Cost.** In logs without a date of their own, a campaign's date that steps back makes one night leave the level alone.

**Test.** `tests/bugs/days/young-series-misses-backfill.py`, which failed without the fix.
