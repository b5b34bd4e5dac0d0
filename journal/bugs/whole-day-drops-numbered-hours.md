# A whole day dropped the levels of numbered hours

**Found by** a model acting as an independent tester. It came with c0db6c03, and no release has it.

**How it showed.** Logs without a date had three days of two-hour jobs, and then a whole day in one job. The next day's quarters scored 0.76 to 1.41, where ca09daa0 gave 0.95 to 1.06.

**Cause.** The first day's stretches still list the hours as a column of days, so each fit of the days cleared their levels. Only a job of a part of a day set them again.

**Fix.** The fit of the days leaves out a column that has shown all 24 hours.

**Cost.** Not measured.

**Test.** `tests/bugs/days/whole-day-drops-numbered-hours.py` failed without the fix.
