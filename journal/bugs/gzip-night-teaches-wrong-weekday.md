# A gzipped night was booked under the day before

**Found by** a model acting as an independent tester, at 3b752781.

**How it showed.** If each night is one gzip file that starts before midnight in UTC, the wrong weekdays get its level. The logs are cut at midnight
in Berlin, and have times such as 2026-09-07T00:10:00+02:00. So each file begins with two hours of the day before, in UTC. Weekends are 0.25 higher in
log odds. All nights exit 0. The series books each night under the weekday before. In the third week Friday is predicted at 1.25 times its clicks,
Saturday at 0.87, Sunday at 0.83 and the next Monday at 1.18. That is worse than no weekday levels. The same rows without gzip score within 5%.

**Cause.** the survey samples only the first MiB of text of an archive (kShallowBytes in src/data/input/plan/survey.cc, PlacesInFile in sampler.cc).
FindDayColumns in src/learn/calibration/day_levels.cc takes that sample's shares for the night's, so the whole night is booked under the weekday of
its first rows. Training and scoring add each row's real weekday's level. FindBias (level.cc) takes off the other day's, so the error feeds back into
the next fit.

**Fix.** `SurveyInput` now indexes the sampled archives before it samples, so the sample spans each of them. The days' shares are then those of a
plain file.

**Cost.** A pass over up to 32 archives before the job starts: see [true samples](../true-samples.md).

**Test.** `tests/bugs/samples/gzip-night-teaches-wrong-weekday.py`, which fails without the fix.
