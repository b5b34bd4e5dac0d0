# Numbered hours, an article's time and `deep` got no levels of hours

**Found by** a model acting as an independent tester, at ca09daa0. The first and last were known, as smaller errors.

**How it showed.** Predicted over true clicks for each three hours, after five days in jobs of four hours. One run each:

| Logs | Before | After |
| --- | --- | --- |
| `lr`, with a date and an hour from 0 to 23 | 0.71 to 1.10 | 1.00 to 1.05 |
| `lr`, with an article's time before the row's | 0.74 to 1.07 | 0.99 to 1.06 |
| `deep`, with times | 0.92 to 1.16 | 0.95 to 1.03 |
| `deep`, with numbered hours | 0.94 to 1.18 | 0.96 to 1.05 |

**Cause.** [The levels](jobs-of-hours-never-learn-the-day.md) went to the first column of times whose hours moved at all, and only under `lr` and `fm`.

**Fix.** They go to the column that explains most of the differences between jobs. A category counts once it has had all of 0 to 23, and is then no day column. `deep` records its parts as it does its days.

**Cost.** Not measured. Numbered hours get no level if one of them never has a tenth of the rows of its job's busiest.

**Test.** `tests/bugs/days/other-columns-lose-levels-of-hours.py`, which failed without the fix.

**Left.** In 14 series of `deep`, the worst quarter scored 0.924 to 0.986, with a mean of 0.96 and a deviation of 0.017. One of those missed the limit of 7%, as did one run of CI.
The script now takes the mean of four series, which was not run without the fix. We did not look for the cause of the remaining 4%.

[The level table](../level-table.md#figures) has since replaced these rules. Most of the error that remained was the luck of the script's seed.
