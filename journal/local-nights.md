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

## The day start

Both objections to fitting that hour fell later.

- **No fit is needed for each candidate.** One fit gives each hour's level, without its weekday's effect. At each midnight, the hours up to a candidate then side with their own date or with its neighbour, and the differences of the two squared errors add up to the evidence. One change or outage can lie at any hour, so the strongest midnight on either side is left out. The hour is found anew in each job, against midnight, so it does not depend on how rows were packed. The table's cells are then moved to local days, and all else works as before: holidays, the weekend and the latest day.
- **Scorers can use it.** A row whose hour lies between midnight and the day start gets one more level, by its weekday: the neighbouring weekday's effect less its own. Training adds it too, so that a network need not learn it. The table measures the model without it, since it is replaced whole.

We weighed two more ways. Shifting the time inside the encoder would need no change to scorers, but the hour must then be known before training, from a sample of some thousand rows. A level for each of the week's 168 hours needs no search, but has a 24th of a day's clicks for each, and a local holiday would still lie across two dates.

Three weeks have a daily cycle, a holiday and a lasting rise, and the fourth is scored. Each cell is one run: the range of predicted over true clicks, for thirds of a day.

| Model | Hours behind UTC | Weekend | Rows a day | Jobs | Before | Now | Found |
| --- | --: | --: | --: | --- | --: | --: | --: |
| `lr` | 8 | 0.6 | 30,000 | One | 0.76 to 1.59 | 0.98 to 1.01 | 8 |
| `lr` | 8 | 0.3 | 10,000 | Local nights | 0.83 to 1.15 | 0.96 to 1.01 | 8 |
| `lr` | -9 | 0.3 | 10,000 | Nights of UTC | 0.87 to 1.20 | 0.94 to 1.03 | -9 |
| `lr` | -2 | 0.3 | 20,000 | 15 local nights | 0.96 to 1.05 | 0.98 to 1.01 | -2 |
| `lr` | 0 | 0.3 | 10,000 | Nights | 0.96 to 1.01 | 0.96 to 1.01 | 0 |
| `deep` | 8 | 0.6 | 20,000 | 15 local nights | 0.73 to 1.51 | 0.97 to 1.02 | 8 |
| `deep` | 8 | 0.6 | 30,000 | One | 0.95 to 1.03 | 0.96 to 1.03 | 0 |
| `deep` | -9 | 0.3 | 30,000 | One | 0.96 to 1.05 | 0.97 to 1.04 | -9 |
| `fm` | 8 | 0.6 | 30,000 | One | 0.92 to 1.07 | 0.94 to 1.06 | 0 |
| `fm` | 8 | 0.6 | 20,000 | 15 local nights | 0.73 to 1.51 | 0.98 to 1.01 | 8 |

In one job of several weeks, `deep` and `fm` learn much of the pattern by themselves, and the table may then find no day start. Where it did find one, the network's share counted twice at first, and that `deep` job scored 0.92 to 1.09. The probe already scores its rows under each weekday, so their margins are now also summed by hour, and what the model has learnt of those hours is taken out of their level.

## A change within the latest day

A day had one level, so a fall of 0.4 at 14:24 left the next day at 1.22 of its clicks. [A second reader](changed-tests-of-levels.md#the-two-worlds) did not accept that as two worlds: a fall that has lasted ten hours is likelier to last than to end at midnight.

Giving the filter periods of eight hours would follow it, but an outage of the last hour would then cost three times as much as it does now, and so would every weekday whose afternoons differ. So the same hourly levels are searched for the latest day's one best step, which counts if it is the kind that lasts.

| The step | Why it may not count |
| --- | --- |
| Has under 20 squared deviations | The best of 23 hours gets far by chance. |
| Has lasted under six hours | Late clicks and short outages end a day like that. |
| Is over 1 in log odds | An outage or a bot is likelier, and following one would ruin the next day. |
| Is half undone later that day | It has not lasted. |
| Has been seen at that hour on another day, at half its size | It is a trend, or a weekday's own cycle. |

The rest of that day then gets a level of its own in the fit, so that the hours' effects do not take a share of the fall. `lr` and `deep` now score 1.01 and 1.02, and a fall in the last two hours still moves the level by only 2%. What remains are two worlds: an outage of a third of the clicks from 14:00 to midnight has the same rows, and so has a series' first Saturday if weekends have another daily cycle.

## Quiet weekends

A small day had a small vote in the fit, which was meant for late rows. Where weekends had 15% of a weekday's rows, it was then cheaper to move the level than to learn the weekend, and Monday scored 1.24 after the first weekend. With 6% it still scored 1.25 after the second, where 0.5.0 gave 0.98. Only the days before the table's first whole one, and a small last day, now have a small vote. Both cases score 1.01.

In a weekly job the schema's sample missed the quiet Saturday, which was then read as a Friday for ever. 0.5.0 scored it at 0.80 too. The first guess was that Saturday fell below the threshold of 2%, but lowering that changed nothing: the sample had no such row. A job with five weekdays now tells all seven apart.

## Wrong clocks

Where 3% of a week's rows were dated 2038, that date became the job's last day, and all other rows were too old for the table. The hours scored 0.83 to 1.17, and the loss was 0.7% above 0.5.0's. Dates in the future that do not join the job's others are now strays, however many rows have them. The hours score 1.02 to 1.03.

The clock cannot help if the wrong date has passed too, as when old logs are trained. One night dated a year late held the level, and the week after a rise scored 0.74, where 0.5.0 gave 0.97. That figure of 0.5.0 [did not reproduce](bugs/night-dated-late-holds-level.md): it gave 0.75 on a later script. Those are two worlds: a series that paused for a year, took up tonight first and then filled its gap has the same rows. The manual states the choice.

## A night that leaves a hole

That was too quick. Those two worlds have the same rows only if the gap is filled from its *second* day on. After nights 1, 2, 3 and 368, a series that fills its gap goes on with 4, with 367 or with the last few weeks. One whose clock was wrong goes on with 5, and leaves a hole of exactly one night. So the table compares the hole with the length of the jobs that lie ahead, in hours, and moves those jobs into it if the two agree within half.

The simpler rule, that a night far ahead is a stray once the series goes on behind it, would have given every late backfill the level. Refusing such a night would have refused every series that pauses.

The jobs must lie three days ahead of the next one, since nights 3, 6, 5 and 4 are an ordinary way to make up for a weekend. A smaller error heals by itself within those days. Where no hole shows, as when the series' first night is misdated or another source's job has filled the day, the rows are those of a series that took up its latest night first. Those do remain two worlds, [unless the paths have dates](changed-tests-of-speed.md#the-two-worlds).
