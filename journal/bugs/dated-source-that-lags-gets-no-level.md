# A source that lags by a day gets no level (open)

**Found by** a model acting as an independent tester. Each night has two jobs, of our own logs and of a partner's, which come a day later and click less. The partner's rows score 1.8 times their clicks, although a column names the source. Release 3b752781 does the same.

**Cause,** by reading. The source's name has one value in each job, so it is held like a weekday's. Each of the partner's jobs is [a backfill](backfill-takes-level-back.md), whose stretch is filed beside that source's last one. So the two values never take turns, and get no levels.

**No fix was built.** It was found in the round's last hours, after [a change to the same rule](path-dates-pass-for-backfills.md) had to be undone.

**Test.** `tests/bugs/days/dated-source-that-lags-gets-no-level.py`.
