# A month's column switched the weekdays off

**Found by** a model acting as an independent tester, at 3b752781.

**How it showed.** A second date column, such as the first day of the month, keeps a series from learning weekdays. The log has each row's `time`, and
a column `month` with the value 2026-09-01, as SQL's date_trunc writes it. Weekends are 0.25 higher in log odds. After 19 nights that all exit 0, the
model still predicts 0.8 of Saturday's clicks, and two nights later 1.2 of Monday's. That is release 0.3.0's fault, and it never heals. Nothing says
so. The order of the columns does not matter.

**Cause.** src/learn/calibration/day_levels.cc, FindDayColumns, returns the first WEEKDAY feature with one or two values as the only day column,
taking it for "the rows' own weekday". Any date that is the same all night has such a feature, and it always precedes `time.weekday`, which
ChooseEncodings puts after all first features. So the real weekday is neither fitted nor held.

**Fix.** Every candidate is a day column. A date displaces the others only once its dates have gone on from job to job (`DatesGoOn`).

**Cost.** None measured.

**Test.** `tests/bugs/days/month-column-switches-weekdays-off.py`, which fails without the fix.
