# A level for each weekday

[The level table](level-table.md) has replaced this design.

With weekends 0.25 higher in log odds, a nightly series predicted 1.2 times Monday's clicks and 0.82 times Saturday's, every week. Within one night the weekday is in every row, so it cannot be told from the bias, and the bias followed the last night.

## Options

| Option | Verdict |
| --- | --- |
| Switch the feature on | A night of one day pushes it no gradient. Across midnight it learns evening against morning: the second day scored 1.17 to 1.21, and later days 1.03 to 1.09. |
| Hold the bias, and let the weekday's weight take the night's error | A lasting change would be followed one weekday at a time, over a week. Not built. |
| A Kalman filter over the bias and seven levels | It must call a surprise either a lasting change or a weekday, at once and for good. A wrong first week would never heal. Not built. |
| Sum the level sample by weekday | It needs new sums from the workers, its clicks are sampled and not counted, and it serves only timestamps. Not built. |
| **Remember each night's level, and fit the weekdays to the changes** | The level is already known from counted clicks. The planner's sample tells which days a night holds. |

The fit (`src/learn/calibration/day_levels.cc`) regresses each change of level on the change in the days' shares, by least absolute errors. A lasting change or a holiday is one large error, which the other weeks outvote.
The bias takes whatever is left, so the last night is calibrated as before. Training adds the levels to its margins, so that the other weights do not chase the weekend.

A value gets a level only once it has come back. With one turn, a holiday in the first week would be replayed in the second. The price is a second week without the cure.
Nothing in the fit knows of weeks, so a column of weekdays' names or a weekend flag works alike. Jobs in a row with the same values are joined, so an hourly series compares whole days.

A weekday's hashed weight stays: a history in one job learns it by gradients, and the levels fit only what it misses. In a night of one or two days it is held, which brought the first row's 1.21 back to 1.02.

We first held it only across midnight, guessing that a night of one day pushes it nothing. But with 1.5% of rows a day late, the column is no longer constant: its weights took a holiday of 0.5, and that weekday scored 1.45 and 1.20 in the next two weeks.
Held, it scores 1.00 and 1.01. A column of names is held once its value has come back, and only in a night of one value, since two campaigns side by side are better learnt by gradients.

## What it gains

Five weeks of 20,000 rows a day, with 50 sites, 20,000 ads and a daily cycle. Each day is scored by the model before it. The cells are the lowest and highest of a week's predicted over true clicks, from one run.

| Series | Week 2 | Week 3 | Week 5 |
| --- | --: | --: | --: |
| Release 0.3.0 | 0.81 to 1.20 | 0.83 to 1.19 | 0.83 to 1.22 |
| Timestamps | 0.84 to 1.20 | 0.96 to 1.03 | 0.99 to 1.04 |
| `fm` | 0.83 to 1.20 | 0.96 to 1.03 | 0.98 to 1.04 |
| Dates | 0.83 to 1.20 | 0.97 to 1.03 | 0.99 to 1.04 |
| `--categorical` names | 0.83 to 1.20 | 0.96 to 1.03 | 0.99 to 1.04 |
| Nights from noon to noon | 0.87 to 1.18 | 0.95 to 1.04 | 0.98 to 1.04 |
| The same, with names | 0.88 to 1.00 | 0.95 to 1.05 | 0.99 to 1.02 |
| Four jobs a day | 0.97 to 1.11 | 0.97 to 1.02 | 0.99 to 1.03 |
| Release 0.3.0 trains the first week | 0.82 to 1.20 | 0.86 to 1.19 | 0.98 to 1.04 |
| Two weeks of history in one job | | 0.94 to 1.06 | 0.97 to 1.04 |

The last week's loss fell from 0.39566 to 0.39471. A lasting rise of 0.5 in the fourth week scored 0.68 on its first day, which nothing can foresee, and 0.98 to 1.04 on all later ones.

**Left:** the second Sunday scores 0.87, since Saturday has a level by then and Sunday none. A history's weights are not exact, and one Monday scored 1.09 before the levels had mended them.
Names in nights across midnight are never held, so their weights can take a part of a holiday.

## Jobs of several days

Training, the fit and scoring each chose the day's column anew, from tonight's values alone. A job of three days had none, and a month's column hid the date. `PlanDays` (`day_columns.cc`) now settles in the job's record which columns are held, and how the job divides into days.

| Question | Answer | What we dropped |
| --- | --- | --- |
| Which column is the date? | All candidates are stored. One displaces the others once its dates go on from job to job. | Storing all for good: an hourly series with a column of numbered hours would no longer join into days. |
| What is held in a job of several days? | A column that has taken turns, and all that change only with it. | Holding on a first job: a single job of Friday to Sunday would learn no weekend. A series whose jobs all have three days or more keeps its gradients. |
| What tells the days apart? | The level sample's sums by day give offsets from the job's counted level. | One stretch for the job, which cannot tell Friday from Saturday. |
| Is a job of two values divided? | Only if most stretches have one value. | Always: nights from noon to noon would learn evening against morning. |

A script of fffeaf70 cut four weeks into jobs at random, beside a month and two campaign dates. Each day of the next week was within 5%, in one run. A first version held names only in a series of mostly single days, and scored Sunday at 1.14. But 5fde0656 was within 7% too, so the script showed no bug, and was removed. `tests/bugs/days/jobs-and-columns-change-the-levels.py` adds late rows, an article's date and a backfill, and scores 0.76 to 0.92 at bb927ef7.

**Left:** a series whose jobs all have three days or more, and whose days have only names, records no stretches. Nights of `deep` learn no interaction with the weekday; no fix was built. A free embedding also lets the first layer learn a bias for that weekday, and so a holiday.
