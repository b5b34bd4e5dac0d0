# A catch-up job repeated its holiday every week

**Found by** a model acting as an independent tester, at 3b752781.

**How it showed.** After missed nights are trained in one job, a holiday among them comes back every week. A series of `lr` has trained 16 nights, and
scores each weekday within 3%. Two nights are missed, so Wednesday, Thursday and Friday go into one job. That Friday was a holiday, 0.3 lower in log
odds. Every job exits 0. Six ordinary nights later the model predicts 0.78 of the next Friday's clicks, which is the whole holiday again. In a longer
run the three next Fridays scored 0.68, 0.68 and 0.73, and two Saturdays 1.19 and 1.16. `deep` gave 0.78, 0.85 and 0.94.

**Cause.** src/learn/calibration/day_levels.cc. FindShares gives no day column to a job of over two days. So HeldDays holds nothing (nor does
DeepBatch::FindConstantFeatures), and LearnDayLevels skips the job. The weekdays' weights have been held on every night so far, so AdaGrad has no sums
for them, and they take that one Friday's level at the full rate. Later nights hold them again, so no gradient can undo it, and the levels' fit needs
three or more weeks to outvote the stretches that were measured against the old weights.

**Fix.** `PlanDays` keeps a column that has taken turns as a day column, however many days the job has, and holds it and every column that changes
only with it. Each day gets a stretch, with its offset from the level sample. See [weekdays](../weekdays.md#jobs-of-several-days).

**Cost.** None measured.

**Test.** `tests/bugs/days/catch-up-job-repeats-holiday.py`, which fails without the fix.
