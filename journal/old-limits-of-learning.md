# A second look at the limits of learning

The manual called these cases limits, without a proof. Ratios are predicted over true clicks.

## Why several epochs over a thinned night miss their level

The level comes from the training rows, each scored [as if it had been left out](level.md#the-sample-has-been-trained-on). We printed those scores for `lr` on 10,000 rows whose twelve columns tell nothing. Exact scores would then have one mean for both labels.

| Unclicked rows weigh | Ids in a column | Epochs | Gap between the labels' margins, as trained | Left out | Deviation of the margins | New rows |
| --: | --: | --: | --: | --: | --: | --: |
| 30 | 100 | 20 | 0.63 | 0.09 | 1.0 | 1.04 |
| 1,000 | 300 | 8 | 1.50 | 0.25 | 1.4 | 1.22 |
| 1,000 | 300 | 20 | 2.11 | 0.57 | 2.0 | 1.75 |
| 1,000 | 300 | 40 | 2.67 | 0.89 | 2.6 | 0.30 |
| 300 | 30,000 | 20 | 9.21 | 0.02 | 0.9 | 0.97 |
| 300 | 30,000 | 60 | 11.74 | -0.42 | 1.1 | 0.35 |

There are two causes.

1. **The replay misses up to a third of what a row taught.** The unclicked rows hold nearly all the weight, so their error goes straight into the level. Without thinning, the errors of the two labels would cancel.
2. **The mean prediction rests on a few rows.** At a deviation of 2.6, the mean of 5,000 odds is about as sure as that of 6. Even exact scores would then miss, and in either direction.

For the first, we guessed that the replay lets a weight's other rows push back too long, since their own further weights soon absorb the change. We let each row's answer fade by its curvature times the step sizes of its other weights.

| Fading | The first four lines' new rows |
| --- | --- |
| None | 1.04, 1.22, 1.75, 0.30 |
| As derived | 0.93, 1.14, 1.43, 0.23 |
| Three times that | 0.76, 1.04, 1.14, 0.28 |

So the guess explains part of the gap, but it spoils a night that was right, and it was not kept. Training rows cannot give this level. It needs rows that were held out, or a penalty that keeps the margins together.

In 44 further jobs with a real signal, `deep` was within 4% and `lr` within 3%. The gate refused seven of twelve jobs of `fm`, and passed one at 1.14, which is the open test.

## The other cases

| The case | Outcome |
| --- | --- |
| `deep` with a daily cycle and no times | [Mended](bugs/daily-cycle-without-times-sets-level-of-deep.md) from the second night on. |
| The gate misses shuffled columns. | [Mended](bugs/shuffled-columns-pass.md) for columns of eight values or more. |
| The gate misses faults where clicks are few. | In one world a device that is due 10 clicks has lost half of them. In the other it gets 5 or fewer by chance, which happens on one night in 15. The rows are the same, so a gate can only trade misses for false refusals. That does not show that its thresholds are the best. |
| Conversions that arrive after their night | In one world 10% of clicks convert, and three in ten of those arrive late in every hour of every night. In the other 7% convert, all in time. The logs are the same. |
| A value's deviance was once 17% above PyTorch's. | Not repeated. On 200,000 rows whose values depend on two ids and a vector, `deep` had 0.456. One process of PyTorch had 0.475 at the better of two learning rates, and the planted model 0.357. That is one run. |
| `lr` with `--l2` on alike features | `learning/alike-columns-with-penalty.py` already holds it within 1%. |
| `mf` on heavy-tailed counts | Shown: an RMSE of 21.65, where biases alone have 21.19 and a constant 21.70. Its predictions spread twice as far as those of the biases. We blamed the tails, but the logarithms of the counts did no better. The cause is ten default epochs over noisy ratings: one epoch gives 21.18, and `--l2 10` gives 21.33. A trial on held-out ratings [now chooses the epochs](noisy-ratings.md). |
| `fm` on wide rows, `mf` with expiry, and a new value that shares a weight | Each has an open test, and no new cure was tried. |
| `deep` after a month in one job, `lr` under drift, and conversions after `--init-tables` | Not looked at. They have no test. |
