# One table for the levels of days, hours and sources

## The problem

Six modules guessed which column tells the day, held some weights back from the gradients, and repaired levels in four ways. Seven scripts of `tests/bugs/days` were open, and each fix had broken another shape of series. The modules had two faults in common. Gradients and fitted levels competed for the same effects, so rules had to guess which should win. And the fit saw jobs, not dates, so the same rows gave other levels when they were packed otherwise.

## The design

Gradients learn what they like. After training we measure what they have learnt, and replace it. `src/learn/calibration/level_table.h` lists the steps, and [the manual](../docs/reference/levels.md) has the rules. A prototype in Python, wrapped around the real learners, chose the fit's constants before any C++ was written.

| Choice | Why, and what else was considered |
| --- | --- |
| Clicks are counted in the ledger, as keyed counters. | The level sample has too few clicks in a day, let alone an hour. A step's plain counters hold 64 sums and travel with every heartbeat. Kept bytes would grow with steps times cells. Keyed counters add up exactly once already, and only needed a way to be read. |
| The date is split off inside the parser. | The weekday's encoder has just parsed it. A hidden extra column would have parsed every timestamp a third time. |
| Levels count from a probe of up to 512 rows. | The alternative links each night to its parent by scoring tonight's rows with both, as `deep` did. That loads the parent's weights, which for `lr` may be the largest cost of a night. The probe let us delete that machinery. The prototype had 2,048 rows, but 40 columns of those are 650 KB, and the table travels in the job's record. |
| A job replaces its share of the probe's rows. | A fixed probe grows stale. One that is all tonight's would measure Saturday on a busy Friday's mix of sites. The change that a replacement makes is measured, with the table's columns held equal, and is taken out. |
| An old series is converted by priors. | Its first job measures the effects that the model already has, day levels included, and the fit shrinks towards those and not towards 0. The old records of nights are not read at all. A column that joins the table late uses the same rule, so one job of a single site cannot wipe the other sites. |
| The gate scores training rows at their own level. | A history is published at its last day's level, so its own rows could be off by more than the gate's factor of 2. |
| `deep` without a time of day follows eight parts of its job. | That replaces the test for a late change. With 256 parts and quick changes the same filter is `--level latest`. Parts are numbered by place in the input, so several workers give the same parts. |

The plan expected `src` to become 1,500 lines shorter. It lost about 2,600 lines and gained nearly as many, since the table needs its own planning, counting, probe and linear algebra, which the prototype had from NumPy.

The code takes an output's number wherever it reads a table or a counter, and a model stores a list of tables.

## What went wrong on the way

- **The filter saw only the last 24 periods.** Three small nights of `deep`, in eight parts each, pushed a large night out, and the level fell to 0.70. Older periods are now joined by day, and all are used.
- **The filter's mean followed jumps that were merely possible.** A steady night with 150 clicks scored 0.97 to 0.98. It now takes the median, which gave 0.98 to 0.99 together with the fix above.
- **The slope was taken over the whole job.** In a history whose last day was 1.5 lower, that day scored 0.94, of which 0.98 was the labels' chance. The slope is now that within the cells.
- **A partial day had a small vote.** On a first night from 04:00 to 04:00 the hours after midnight passed for a fall of the level, and noon was learnt as 0.39 above midnight where the truth was 0.6. A day's vote now follows its rows for each hour that it has, and hours have a smooth prior. Forty draws of a linear model of that case gave 0.57, with a deviation of 0.05.
- **The few rows after a job's last midnight were counted on the day before.** That was meant to keep them from setting the level. But one random cut put the first hours of a lasting rise into Wednesday, and the next Wednesday scored 0.87, against 0.95 from daily jobs. They now keep their date, and only the filter joins them to the day before.
- **Eight new values side by side moved the level.** Each paid an effect's whole cost, so it was cheaper to move the level to their median, and an unseen value then scored 0.58 of the night's rate. Values that share a day now share that cost, and an unseen value gets the column's average effect. The test of unseen values found this, and no script of days did.

## Figures

Three weeks of 20,000 rows a day have a daily cycle, five different weekdays, a lasting rise of 0.25 and a holiday. The next week is scored. Each cell is one run, on seeds that no constant was tuned on: the loss, and the range of the days' predicted over true clicks. The random cuts are twelve jobs, one of which is trained last.

| Jobs | Model | Seed 11, 0.5.0 | Seed 11, now | Seed 12, 0.5.0 | Seed 12, now |
| --- | --- | --- | --- | --- | --- |
| Daily | `lr` | 0.48668, 0.96 to 1.02 | 0.48641, 0.98 to 1.01 | 0.50507, 0.93 to 1.02 | 0.50475, 0.95 to 1.01 |
| Daily | `deep` | 0.48706, 0.97 to 1.02 | 0.48677, 0.97 to 1.01 | 0.50533, 0.93 to 1.02 | 0.50511, 0.94 to 1.01 |
| One | `lr` | 0.48890, 0.72 to 0.99 | 0.48638, 0.98 to 1.01 | 0.50742, 0.70 to 0.98 | 0.50473, 0.95 to 1.01 |
| One | `deep` | 0.48893, 0.70 to 0.96 | 0.48641, 0.98 to 1.01 | 0.50742, 0.70 to 0.97 | 0.50479, 0.95 to 1.00 |
| Random cuts | `lr` | 0.49047, 0.81 to 0.87 | 0.48641, 0.98 to 1.01 | 0.50484, 0.93 to 1.02 | 0.50461, 0.95 to 1.01 |
| Random cuts | `deep` | 0.48671, 0.95 to 1.01 | 0.48664, 0.98 to 1.01 | 0.50501, 0.93 to 1.01 | 0.50485, 0.95 to 1.01 |
| 19 nights by 0.5.0, then two | `lr` | | 0.48661, 0.97 to 1.04 | | 0.50499, 0.94 to 1.04 |
| 19 nights by 0.5.0, then two | `deep` | | 0.48703, 0.99 to 1.03 | | 0.50519, 0.96 to 1.04 |

Seed 12's worst day is the Wednesday, which lies before the rise in one week and is the holiday in another.

400,000 rows without a time, on the same two seeds, lose within 0.02% of release 0.5.0, whether their level is steady or falls by 0.5. That holds for `lr` and for `deep`.

| Script | Before | Now |
| --- | --: | --: |
| `history-repeats-its-last-holiday` | 0.69 | 0.97 |
| `weekly-jobs-repeat-holiday` | 0.77 to 1.08 | 0.99 to 1.00 |
| `late-night-without-dates-sets-level` | 0.81 | 1.00 |
| `late-night-beside-tonight-halves-level` | 0.85 | 0.99 |
| `sources-in-separate-jobs-get-no-level` | 0.56 | 1.00 |
| `first-job-of-dates-learns-late-rows` | 1.41 | 1.00 |
| `deep-learns-part-of-ordered-weekend` | 0.95 | 1.01 |
| `latest-level-lags-late-drop` | 2.3 | 1.04 |
| `other-columns-lose-levels-of-hours`, the worst quarter of `deep` | about 0.96 | 0.97 |

The Saturday after a busy Friday, in `odd-traffic-shifts-other-weekdays`, still scores 0.95. That Friday's fixed seed draws 0.967 of its expected clicks, and the worst quarter's 0.977. On three fresh draws the prototype scored that Saturday at 0.99 to 1.01, and the quarters at 0.98 to 1.01.

## Limits

**A holiday on the latest day.** In one world Wednesday is a holiday, 0.4 lower in log odds, and Thursday is as usual. In the other, clicks fall by 0.4 on Wednesday for good. Up to Wednesday's midnight both worlds give the same rows. A model that follows the fall scores Thursday at 0.72 in the first world and 1.00 in the second. One that ignores it scores 1.00 and 1.39. We follow it: the first error ends with the next job, while ignoring would only put off the same choice.

**A rise on a series' first Saturday.** In one world weekends are 0.3 higher. In the other, all days from that Saturday on are. Both give the same rows until Monday. We take it for a weekend, which is far commoner, and the next Monday's job corrects that.

**A first week.** A Wednesday that differs once may be a holiday or every Wednesday. So any weekday outside the weekend needs two weeks, even in one job.

**The latest day's jobs.** A change between two jobs of the latest day is followed, and the same change within one job only [once it has lasted six hours](local-nights.md#a-change-within-the-latest-day). Following all hours would let late clicks, or an outage in the last hour, set tomorrow's level.

## The finer rules

The manual states the rules that a user needs. These complete them.

Some rows count on their job's last day, whatever they say: those with an empty time, and a few strays that are dated days ahead. The same goes for any number of rows whose dates are in the future and far from the job's other dates, such as a placeholder of `2099-01-01`.

Levels are also learnt for columns that change with the day or the job, such as a weekday's name, a flag for days with a sale, or a `source` whose values are trained in separate jobs. Such a column joins the table if it has at most 32 values in a job, and if its mix of values on some day or in some job overlaps by under half with the mix before it. The table takes up to nine columns, with up to 64 combinations of their values in a day, not counting the hours. All other columns are learnt by gradients, as usual. A value that the table has never had scores as its column's average.

A value that runs beside others day after day, such as a campaign, is followed as quickly as the level, except in changes that it has every week.

A small job moves the level little, unless its click rate differs beyond chance. Chance allows for the rows' weights, and for a few large amounts. A warm start of under 200 rows leaves the level alone.

Suppose that a new page layout raises clicks from noon on. The level follows such a change, and not the day's mean, if all of these hold:

- The change has lasted six hours.
- It is beyond chance, and under about 1 in log odds.
- No other day had half as much change at that hour.

Any other change, such as a short outage or clicks that are logged late, counts only in the day's mean. The level can also follow a change between two jobs of one day, however recent it is.

The table finds the users' midnight once two changes from one day to the next have shown it.

A weekday that a series has not had yet is scored like the latest day of the next unseen weekday's kind, weekend or not, or else like the latest day. So a first Monday is scored like Friday.

The table compares one job's click rate with another's by the *probe*, its sample of up to 512 rows. A change in the mix of traffic may pass for a change of the level if under 64 rows fit.

The check `dates` refuses only rows that are dated too late. Rows that are older than their path's date pass, and so do weeks of rows in a folder that is named for their first day.

**If the paths have no dates,** a night that is dated too late, but not in the future, looks like the first night after a pause. So it sets the level. The next job undoes that if the wrong dates lie at least three days after its own, and the misdated night fits into the gap just before it. In any other case, roll the night back, and train it again with its true `--day`. If it was the series' first night, begin the series again.

With `--level latest`, `lr` and `fm` keep the bias that their last rows left. `deep` counts the clicks in 256 parts of its input, in file order, and follows those counts.

A steady trend is not taken for the weekdays' levels.
