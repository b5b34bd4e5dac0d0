# A series' first job taught a weekday's name its late rows

**Found by** a model, while it fixed [the same for later jobs](late-rows-unsettle-weekdays-name.md).

**How it showed.** With 4% of rows from a holiday before, later days scored 0.87 to 1.20. Without the name, the time's own weekday learnt it, and one day scored 1.42.

**Cause.** Strays were held only once the dates had gone on, which takes two jobs.

**Fix.** Many different times within one or two dates suffice. The script now gives 1.00. Logs that have only dates still need their second job.

**Cost.** Not measured.

**Test.** `tests/bugs/days/first-job-learns-name-of-late-rows.py`, which failed without the fix.

`first-job-of-dates-learns-late-rows.py` beside it shows logs that have only dates, and is expected to fail. One day scores 1.41.
