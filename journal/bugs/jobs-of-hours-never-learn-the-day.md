# Jobs of a few hours never learnt the daily cycle

**Found by** a model acting as an independent tester, at bb927ef7.

**How it showed.** After five days in jobs of eight hours, `lr` scored the next day's thirds at 1.04, 0.77 and 1.03 of their clicks.

**Cause.** The bias takes each job's level, so gradients compare only the hours within a job.

**Fix.** `src/learn/calibration/hour_levels.cc` remembers the level of each job that covers a part of the day, without its weekday's. It takes that level's difference from the mean of the day that ended with the job. An hour's level is the median of its last seven such differences, shrunk by what chance explains. It is stored as a weekday's is, so scorers need no change. The script now gives 1.02, 1.02 and 1.01.

In one run each, every four hours scored 0.92 to 1.03 after three days of hourly jobs, and 0.96 to 1.04 after 16 days of three jobs with weekends and late rows. With 70 clicks in a job they scored 0.89 to 1.15 after five days.

The weekdays' regression was not reused, since its penalty would give a job's whole difference to one of its hours.

**Cost.** A model's record grows by up to 192 parts. The levels need three days. Numbered hours and `deep` [got theirs later](other-columns-lose-levels-of-hours.md).

**Test.** `tests/bugs/days/jobs-of-hours-never-learn-the-day.py`, which fails without the fix.
