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
| `lr` on returning users, and a last layer of one unit | [Mended in part](beta-of-rare-values.md), and [mended](bugs/narrow-layer-dies.md). |
| New outputs after `--init-tables` from a model of clicks | On 300,000 rows of `generate funnel` and two seeds, conversions were 0.6% better than from nothing, but the value's deviance was 2.7 and 3.6% worse. We suspect the borrowed sums of squares, which slow the ids. No cure was tried, and it has an open test. |
| Small sampled nights | On 30,000 rows of `generate users` that keep a tenth of the unclicked ones, three epochs of `deep` gave 1.03 and 1.01, so 1.21 was not repeated. Three of `fm` gave 0.98 and 0.93. |
| `deep` after a month in one job, and `lr` under drift or after 40 warm starts | Not looked at. They have no test. |

## The value of a conversion, beside PyTorch

Clicks, conversions and values depend on an ad, a user, a site and the ad's vector of 32 numbers. The reference is one process with the network and rates of `bench/several_outputs.py`, in batches of 512, and was not tuned. These are the value's expected deviance and its predicted over its true total, one run each.

| Rows | The value depends on | `deep` | PyTorch |
| --: | --- | --- | --- |
| 600,000 | Ids and vector | 0.557 × 1.01 | 0.546 × 1.07 |
| 600,000 | Ids | 0.528 × 1.02 | 0.531 × 1.08 |
| 600,000 | The vector | 0.334 × 0.99 | 0.332 × 1.02 |
| 600,000 | Both, weakly and with little noise | 0.107 × 1.00 | 0.119 × 1.03 |
| 150,000 | Both | 0.453 × 0.99 | 0.439 × 0.97 |
| 60,000 | Both, with 768 numbers | 0.744 × 0.93 | 0.826 × 0.85 |

So `deep` is from 10% better to 3% worse, and 17% was not repeated. With 768 numbers, four seeds predicted 1.01 to 1.02 of the clicks, 0.97 to 0.98 of the conversions and 0.92 to 0.93 of the value. That night has few conversions, and PyTorch missed further, so its chance may be the cause. We did not check that.
