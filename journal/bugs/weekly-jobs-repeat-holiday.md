# Weekly jobs repeated a holiday (partly fixed)

**Found by** a model acting as an independent tester, at ca09daa0.

**How it showed.** After three usual Wednesdays and a holiday, `lr` scored the next Wednesday at 0.73. Jobs of three days gave 0.78.

**Cause.** If all of a series' jobs had several days, its weekdays were learnt by gradients, and those follow the latest week.

**Fix.** After a series' first week, its weekdays are held however long the job is, and get [levels](../weekdays.md). Every day then scored 0.94 to 0.98, or 0.96 to 1.00 in jobs of three days. The last job's level still includes its holiday. `deep` also needed its embeddings' levels to be cancelled: holding alone gave 0.71 to 0.81, and both 0.94 to 0.97.

A first version held them from the second job on. A week after one night then learnt no weekend, which scored 0.86. At ca09daa0, four weeks after two nights did the same, and scored 0.89. Both are now learnt by gradients, though a single weekday was 12% off with 6,000 rows a day.

**Cost.** A weekly series keeps its first week's weekdays until its third job. `deep` trains their embeddings only in the first. Neither was measured.

**Left.** Four weeks in one job give `lr` 0.69 to 0.75. Their days cannot count by themselves, since the level sample has each row's weekday and not its date.

**Tests.** `tests/bugs/days/weekly-jobs-repeat-holiday.py` and `history-after-two-nights-learns-no-weekend.py` failed without the fix. `history-repeats-its-last-holiday.py` is open.
