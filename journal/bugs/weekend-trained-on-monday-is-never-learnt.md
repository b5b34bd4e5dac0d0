# A weekend that was trained on Monday was never learnt

**Found by** a model acting as an independent tester, at 3b752781.

**How it showed.** A series that trains Friday to Sunday in one job each Monday never learns its weekdays' levels. Jobs run on working days only, so
Monday's has three days of logs. Weekends are 0.25 higher in log odds. There is no holiday and no change. Every job exits 0. In the fourth week the
model predicts about 1.15 of Monday's clicks and 0.87 of those of Friday to Sunday. A longer run with 80,000 rows a day gave 1.13, 1.22, 1.14 and 1.13
for the Mondays of weeks 3 to 6, so it does not heal.

**Cause.** src/learn/calibration/day_levels.cc. FindShares gives up on a column with three values, so LearnDayLevels records no stretch for such a
job. Gradients tell its three days from each other, and the fit tells the other four from each other, but nothing compares the two groups. That
difference goes to the bias, twice a week.

**Fix.** Each day of a job gets a stretch of its own. See [weekdays](../weekdays.md#jobs-of-several-days).

**Cost.** None measured.

**Test.** `tests/bugs/days/weekend-trained-on-monday-is-never-learnt.py`, which fails without the fix.
