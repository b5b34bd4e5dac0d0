# Levels under weights, outputs, trends and any order of rows

## The problem

Testers showed some two dozen wrong levels and false refusals, many on plain nights. The level table and the gate assumed one label, rows of weight 1, and no trend. Each bug has its file in [bugs](bugs). This page has the choices that several of them share, and `tests/cluster/test_same_answer.py` has their general tests. All ratios are predicted over true.

## The gauge

The table's constants were chosen for single clicks. Two numbers now fit them to other rows. The *dispersion* is the counted clicks' variance over that of independent trials, and the *unit* is the change of log odds that matters as much as 1 does for a click.

- All cells share one dispersion. If each job had its own, the jobs with large orders would count for less, and the level would sink.
- The squares are counted in units of the mean weight. By calculation, a million rows of weight 20,000 would otherwise overflow their counter.
- The level's trend first had as round a corner as a quarter of the effects'. That let a trend leak in for free, and a changed weekly pattern was 0.0284 off after four weeks, where its test allows 0.028. With a sixteenth it is 0.0279.

## The worth of a row

The gate took a night's clicks to be its rows times its weighted rate. A night of 5,000 clicks and one unclicked row in 1,000 so had ten clicks, and nearly any change was chance. Each night and each output now records [its rows' worth](../src/data/input/plan/row_worth.h), and every test of a rate counts by it. Nights that were recorded earlier count as before.

The worth comes from a sample, and not from the table's exact dispersion, because custom workers and most modules have no table.

## Two hourly gates

A second cure of [the hourly gate](hourly-gate.md) had been written beside that one. It let the level table forecast each job's rate before it took the job's cells. We kept the comparison with the same hours, and left the forecast out. The forecast needs a column of times, judges a job only as a whole, and fits the table twice.

It did excuse a late region for its own click rate, which the same hours do not. So the gate now [divides by the lift of the job's folders](bugs/late-region-refused-for-ever.md). Only `key=value` folders count. A plain column that goes with the hour, such as a part of the day, could excuse a quiet hour that has lost half its clicks.

## The order of rows

Without a time of day, the level of `deep` follows the job's last eighth. These are single runs on 300,000 rows, of which some are moved to a last file.

| The last file | Looking for runs of clicks at 1,024 places | Bounding each stretch by the exact counts |
| --- | --: | --: |
| A quarter of the clicks | Within 0.1 | 0.99 |
| 8% of the unclicked rows | 0.32 | 0.99 |
| The largest 3% of the amounts | 1.34 | 0.99 |
| The same, as a further label | 1.39 | 1.01 |
| A quarter of a further label's positives | 2.38 on its own rows, refused | 0.99 |

The first cure passed its script, and the general test then showed it to be narrow. It was never on the main branch. The second reads nothing more, and treats every output alike. Its bound of 1 in log odds is the one that a change within a day has always had. A file that is a small part of one chunk, or whose rows differ by less, still moves the level.

## Several epochs over a thinned night

We trained 170 random jobs of `lr`, `fm` and `deep`: 2 to 20 epochs, 6,000 to 40,000 rows, one unclicked row in 5 to 1,000, and 3 to 12 columns of ids that tell nothing. Fifty of them were chosen to be hard for `fm`. A model's calibration on its own rows shows how much the level's estimate has to take out.

| On its own rows | Jobs | On new rows | Over 10% off | Of those, published before |
| --- | --: | --: | --: | --: |
| 0.9 or more | 57 | 0.98 to 1.03 | 0 | 0 |
| 0.62 to 0.9 | 59 | 0.93 to 1.05 | 0 | 0 |
| 0.3 to 0.62 | 32 | 0.62 to 1.09 | 3 | 3 |
| Under 0.3 | 22 | 0.06 to 1.12 | 13 | 1 |

So the error grows with the correction. Our reading is that the replay treats each of a row's weights alone, while in such a model they have answered each other for many epochs. We did not trace that. An exact level needs rows that were held out of training, and a sample that is drawn by weight holds most of a thinned night's unclicked rows.

| Option | Verdict |
| --- | --- |
| Demand `--eval` for all such jobs | It would refuse the 116 sound jobs of the first two lines. |
| Refuse beyond a factor of 1.5 on its own rows | It refused two of the tests' sound jobs, at 0.60. |
| Refuse any model with under half of a constant's loss there | It refused sound jobs of `lr`, at 0.38 and 0.40. |
| **Refuse beyond the usual factor of 2, counted by worth, and apply that loss only to `fm`** | By the sweep's figures, it passes one of the 16 wrong models, at 0.85. The sweep was not repeated. |

About half of the jobs that this refuses have a right level, which [stays a known issue](bugs/memorized-night-refused-for-calibration.md).

## Cost

Three alternating runs of each, with one worker, before and after these changes. The machine had a load of over 100, so the times cannot show 2%, and none of them shows a rise beyond its noise.

| Job | Mean held-out loss, before and after | Median CPU-seconds, before and after |
| --- | --- | --- |
| `lr`, two nights of `generate ads` | 0.12039, 0.12039 | 6.9, 6.4 |
| `deep`, the same | 0.11798, 0.11798 | 14.6, 15.0 |
| `lr`, a thinned night of `generate users` | 0.15381, 0.15381 | 2.5, 2.6 |
| `deep`, the same | 0.14720, 0.14719 | 8.0, 8.0 |
| `deep`, `generate funnel`: clicks | 0.21164, 0.21164 | 4.8, 4.7 |
| Its conversions | 0.41101, 0.41085 | |
| Its values, whose runs differ by up to 2.7% | 0.940, 0.934 | |

Two series that commit 2f8793e8 began, of `lr` and of `deep` with three outputs and a weight of 100, scored the same to the last digit. After two more nights their mean predictions had moved by 1.2% at most.

## Left

- `lr` is 2.4% behind a tuned learner on returning users. A lower beta would move every sound night, and was not tried.
- The gate's comparison cuts amounts to the new model's range, so it does not see that a new model's range is too narrow. `eval` does.
- A PyTorch module does not divide heavy weights by their unit, and the general tests have no module.
- A further label's share of rows is not judged by the hour, and gets no allowance for a late partition.
