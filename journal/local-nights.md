# Local nights, quiet weekends and wrong clocks

A model that had not written [the level table](level-table.md) tested it from the manual. It planted weekdays, a daily cycle, a drift, a holiday and two sources in three weeks of 10,000 rows a day, and scored the fourth week against the true chances.

## What held

The weeks were packed in ten ways: one job, nights, random cuts in and out of order, three-day jobs backwards, jobs of three hours, a last half day in hourly jobs, two ways by source, and with 5% late rows. With `lr` and `deep`, and `fm` in three of them, every following day scored 0.98 to 1.04 of its clicks. The loss of `lr` lay between 0.44446 and 0.44467. Sampled non-clicks with weights, `--event-time`, `--day`, `date=/hour=` folders, a rollback and a series begun by 0.5.0 held too. On five steady or drifting logs, none of the three models lost 0.01% more than in 0.5.0.

## Nights that end at a local midnight

Times were in UTC, and nights and weekends were California's. The weekend was 0.3 higher. A Sunday's job ends with Monday's first eight hours, and the filter took those for a rise. Each cell below is the next day's predicted over true clicks, in the third week.

| | Friday | Saturday | Sunday | Monday | Tuesday | The week's loss |
| --- | --: | --: | --: | --: | --: | --: |
| 0.5.0 | 1.05 | 0.89 | 0.98 | 1.06 | 1.07 | 0.49097 |
| The table at first | 1.03 | 0.85 | 0.98 | 1.18 | 0.95 | 0.49132 |
| With `CorrectPartialDays` | 1.03 | 0.95 | 0.95 | 1.05 | 1.00 | 0.49012 |

A job's share of a date is now compared with the same hours of that weekday in other weeks, so this needs an earlier week. The 5% that remain are the model's form: it adds a weekday to an hour, and cannot move the weekend's start.

Two other ways were weighed and not built. Pooling a job's last 24 hours would leave about 11% on Monday, and would delay real changes. Fitting the hour at which days begin takes a fit for each candidate, and scorers could not use the result.

## Quiet weekends

A small day had a small vote in the fit, which was meant for late rows. Where weekends had 15% of a weekday's rows, it was then cheaper to move the level than to learn the weekend, and Monday scored 1.24 after the first weekend. With 6% it still scored 1.25 after the second, where 0.5.0 gave 0.98. Only the days before the table's first whole one, and a small last day, now have a small vote. Both cases score 1.01.

In a weekly job the schema's sample missed the quiet Saturday, which was then read as a Friday for ever. 0.5.0 scored it at 0.80 too. The first guess was that Saturday fell below the threshold of 2%, but lowering that changed nothing: the sample had no such row. A job with five weekdays now tells all seven apart.

## Wrong clocks

Where 3% of a week's rows were dated 2038, that date became the job's last day, and all other rows were too old for the table. The hours scored 0.83 to 1.17, and the loss was 0.7% above 0.5.0's. Dates in the future that do not join the job's others are now strays, however many rows have them. The hours score 1.02 to 1.03.

The clock cannot help if the wrong date has passed too, as when old logs are trained. One night dated a year late held the level, and the week after a rise scored 0.74, where 0.5.0 gave 0.97. That figure of 0.5.0 [did not reproduce](bugs/night-dated-late-holds-level.md): it gave 0.75 on a later script. Those are two worlds: a series that paused for a year, took up tonight first and then filled its gap has the same rows. The manual states the choice.
