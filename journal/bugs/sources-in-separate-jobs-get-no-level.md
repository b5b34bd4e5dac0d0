# Sources in separate jobs get no levels of their own

**Found by** a model acting as an independent tester. Each night has two jobs, of our own logs and of a partner's, which click less. The rows have times, and a column names the source. Our own rows score 0.56 of their clicks. If the partner's logs lag by a day, theirs score 1.8 times instead. Release 3b752781 is as wrong. Without `--accept`, the gate may refuse such a job.

**Cause,** by reading. The source's name has one value in each job, so gradients cannot tell it from the level. Only columns that take turns from day to day get levels, and both jobs are of the same day.

**No fix was built at first.** It was found late, after [a change to a related rule](path-dates-pass-for-backfills.md) had to be undone.

**Fixed** by [the level table](../level-table.md). A column whose values change from job to job now joins the table, and each source gets a level.

**Test.** `tests/bugs/days/sources-in-separate-jobs-get-no-level.py`.
