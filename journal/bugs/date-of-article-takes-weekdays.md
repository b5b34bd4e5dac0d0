# An article's date took the weekdays' levels

**Found by** a model acting as an independent tester, at bb927ef7.

**How it showed.** Logs had `published`, today's or yesterday's date, beside the rows' `time`. After three weeks, Saturday scored 1.22 of its clicks with a new article and 0.78 with an old one.

**Cause.** `KeepOwnDate` kept the first column whose dates went on, and a time's weekday comes after all plain columns.

**Fix.** It keeps the one that has had the fewest dates in a night, and spares any with still fewer. Both figures are now 1.01.

**Cost.** None measured. A series that has already learnt levels for the wrong column keeps them, until that column is ignored.

**Test.** `tests/bugs/days/date-of-article-takes-weekdays.py`, which fails without the fix.
