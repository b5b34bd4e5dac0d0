# Weekly jobs stopped learning how days differ

**Found by** a model acting as an independent tester. It came with c0db6c03, and no release has it.

**How it showed.** After four weekly jobs with a column that names the days of a sale, the next sale scored 0.75 of its clicks. A holiday in a series' first week scored 1.49 after four usual weeks in a second job.

**Cause.** Weekdays were held from gradients after a series' first week. So was every column that changes only with the day, though beside a date it gets no levels. A job of four weeks gave each weekday only one turn.

**Fix.** That rule is undone. The two cases score 1.00 and 1.04.

**Cost.** [Weekly jobs repeat a holiday](weekly-jobs-repeat-holiday.md) again.

**Test.** `tests/bugs/days/weekly-jobs-stop-learning-days.py` failed without the fix.
