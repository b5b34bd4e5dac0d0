# The click rate of an hourly job

## The problem

A job passed `click-rate` if its rate was near that of any recent job. With a daily cycle, a busy hour that had lost half its clicks has the rate of a quiet hour, so it was published, and the model's level fell with it. The same held for a quiet hour with doubled clicks, for further labels, and for a whole night after some hourly jobs. The same hours' past could excuse a job, but never refuse it.

## The rule

An hour is now judged as a night in the series of *that hour*: against its last 14 times, by the rule for nights. If it fails, it still passes within 1.5 of that past times the current level. `src/registry/gate/same_hours.cc` has the rule.

| Choice | Why, and what else was considered |
| --- | --- |
| The level of the last six hours counts only up to 1.2. | Without a bound, an outage that begins within an hour passes at 0.7, and then excuses every later hour at 0.5. |
| An accepted change counts in full, until later hours are nearer to the old level. | A lasting change so needs one accept and not 24, and an accepted outage that is over excuses no other hour. Nothing new is stored for this: an hour that is odd and in the series has been accepted. |
| A job of several hours is judged as a whole, and hour by hour. | One bad hour among five moves the total by a tenth. A job of 20 hours or more is judged only as a whole, as nights always were. |
| Late rows are neither judged nor a past. | They may be mostly clicks. They are known by being few both in their job and in their hour. |

We expected the level table to have all the counts. It has them only for rows with a column of times: a folder such as `hour=03` joins it at the first hourly job, without the night's hours. So the gate's own record is a second source. It now keeps the totals of 168 hourly jobs and not 24, so that a weekend's hour is there, and older jobs keep the slices of their column of hours.

## Figures

`gate_test --gtest_also_run_disabled_tests --gtest_filter='*Table' --gtest_random_seed=5000` draws only the counts. Each of 40 sites trains a night and then three weeks of hours, which makes 20,160 jobs for each line. A site has a daily cycle of up to ±0.5 in logs that comes up to two hours later on weekends, weekends at 0.8 to 1.25, a trend of up to 1.5% a day and a wandering level. Each hour also has a noise of its own. Every hour is tried as it is, with half its clicks and with twice as many. The constants were chosen on seeds 100 to 139.

Each cell is the share that was refused, before and now.

| Noise | Clicks in an average hour | Sound | Half the clicks | Twice the clicks |
| --: | --: | --: | --: | --: |
| 5% | 30 | 0.14%, 0.12% | 16%, 26% | 44%, 47% |
| 5% | 100 | 0.14%, 0.12% | 51%, 70% | 62%, 84% |
| 5% | 300 | 0.16%, 0.14% | 71%, 92% | 69%, 96% |
| 5% | 3,000 | 0, 0 | 67%, 94% | 67%, 97% |
| 10% | 30 | 0.24%, 0.20% | 15%, 26% | 42%, 47% |
| 10% | 100 | 0.34%, 0.38% | 46%, 63% | 59%, 80% |
| 10% | 300 | 0.28%, 0.34% | 65%, 84% | 62%, 91% |
| 10% | 3,000 | 0.05%, 0.08% | 61%, 87% | 55%, 86% |

The factor around the current level was first 1.3. On the tuning seeds, with a noise of 10% and 300 clicks, 1.3, 1.4 and 1.5 refused 0.94%, 0.64% and 0.37% of the sound hours, and 89.6%, 89.5% and 88.8% of the halved ones.

## Limits

- Small hours are missed for their few clicks, as [small nights are](gate.md#why-those-were-missed).
- An hour passes within 1.3 of any of its last 14 times, as a night does. So a low weekend, or an outage that was accepted at that hour, can excuse it.
- The hour after an accepted outage may have the same outage. Its rows are those of a lasting change.
- An hour that the series has never had by itself is held to any recent job, as before. That is the first day of a series that begins with hourly jobs. It is also the first day after a night if only the files' names give the hour, or, for a further label, if the rows have no column of times.

## The finer rules

The manual states the rules that a user needs. These complete them.

The checks treat an hourly job as follows:

- `hours` does not apply.
- `volume` refuses a job that has under a third of the rows that its hours had in earlier jobs. If those are unknown, it refuses one that has under a twelfth of an average hour's rows.
- `click-rate` compares each hour with the same hour of earlier days, by [the rule above](#the-rule).

A night is still compared with the last 14 nights, however many hourly jobs came between. So `--data logs/date=2027-01-09` is refused if that folder has only a few hours.

One job may catch up on missed hours with `--accept volume,hours`. If that job covers up to 12 hours, it is remembered as an hourly job, so a short night is still refused after it.

A job of `--only-new` may hold only some `key=value` folders of an hour, as when one region's file came late. Its clicks are then held to those folders' usual rate.

In a series of hourly jobs, a job of 20 hours or more is compared with the past of all its hours together.
