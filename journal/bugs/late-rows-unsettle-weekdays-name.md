# Late rows unsettled the weights of a weekday's name

**Found by** a model acting as an independent tester, at bb927ef7.

**How it showed.** Logs had a time and the weekday's name, and 3% of rows came a day late. Days scored 0.90 to 1.05 of their clicks, and 0.73 to 1.15 on other rows. A weekend's flag did the same.

**Cause.** Once the time is known to tell the day, the name leaves the stretches, so it was never held. Its weights learnt the chance difference between each night and its few late rows.

**Fix.** If a column's strays are the rows of other dates, the job's record lists them, and they are held with its main value. The script now gives 0.99 to 1.01.

**Cost.** None measured. Logs with only the name still learn that noise in their first week, which left two days of the third week 11% low in one run. So did [any series' first job](first-job-learns-name-of-late-rows.md), which left one weekday 10% high.

**Test.** `tests/bugs/days/late-rows-unsettle-weekdays-name.py`, which fails without the fix.
