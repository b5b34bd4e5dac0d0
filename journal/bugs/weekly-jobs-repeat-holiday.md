# Weekly jobs repeat a holiday

**Found by** a model acting as an independent tester, at ca09daa0.

**How it showed.** After three usual Wednesdays and a holiday, `lr` scored the next Wednesday at 0.73. Jobs of three days gave 0.78.

**Cause.** If all of a series' jobs had several days, its weekdays were learnt by gradients, and those follow the latest week.

**Tried.** After a series' first week, its weekdays were held however long the job was, and got [levels](../weekdays.md). Every day then scored 0.94 to 0.98, or 0.96 to 1.00 in jobs of three days. `deep` also needed its embeddings' levels to be cancelled: holding alone gave 0.71 to 0.81, and both 0.94 to 0.97. That was undone, since such series [stopped learning how days differ](weekly-jobs-stop-learning-days.md).

**Fixed on the way.** At ca09daa0, four weeks after two nights learnt no weekend, which scored 0.89. They are now learnt by gradients, though a single weekday was 12% off with 6,000 rows a day.

**The same in a history.** Four weeks in one job give `lr` 0.69 to 0.75. Their days cannot count by themselves, since the level sample has each row's weekday and not its date.

**Fixed** by [the level table](../level-table.md). Each day now counts by itself, however long its job is.

**Tests.** `tests/bugs/days/history-after-two-nights-learns-no-weekend.py` failed without its fix. `weekly-jobs-repeat-holiday.py` and `history-repeats-its-last-holiday.py` failed until the table came.
