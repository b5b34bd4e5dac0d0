# Nights of ratings

A warm start of `mf` used to treat its own ratings as all there are: up to ten passes at the full rate, under the first night's L2. Now a model records how many ratings its series has had.

A young series now also [starts from a refit](refit-of-ratings.md). The figures below are from before that, and still hold for a series whose files are gone.

## What was tried

Held-out RMSE, one run each. *History* is 2 million generated ratings and then four nights of 100,000. The others deal one set to several nights. *Share* is tonight's part of all ratings so far.
In all rows but the first two, the default L2 follows the series.

| Epochs, and the gradients' scale | History | Generated, 2 nights | 10 nights | ml-latest-small, 2 nights | 5 nights |
| --- | --: | --: | --: | --: | --: |
| One job; for the history, before the nights | 0.5195 | 0.5164 | 0.5164 | 0.8553 | 0.8553 |
| 0.2.0 | 0.6011 | 0.5286 | 0.5868 | 0.8810 | 0.8992 |
| 1, 1 | 0.5229 | 0.5278 | 0.5463 | 0.8618 | 0.8716 |
| 1, 0.5 | 0.5180 | 0.5261 | 0.5646 | 0.8670 | 0.8813 |
| 3, 1 | 0.5437 | 0.5303 | 0.5506 | 0.8577 | 0.8638 |
| 3, 0.3 | 0.5194 | 0.5234 | 0.5404 | 0.8610 | 0.8696 |
| 3, share | 0.5180 | 0.5252 | 0.5472 | 0.8577 | 0.8680 |
| 3, 0.7 √share | 0.5171 | 0.5252 | 0.5361 | 0.8578 | 0.8656 |
| The same with half the L2 | 0.5162 | 0.5242 | 0.5334 | 0.8598 | 0.8655 |
| **3 to 5, 0.65 √share, at least 0.15** | 0.5171 | 0.5248 | 0.5318 | 0.8576 | 0.8617 |

The floor is for new users and items. A night that brings a twentieth of ml-latest-small's users leaves them at 0.898, and one job at 0.903.

The error that all of a step's ratings share is [no longer scaled](bugs/mf-ignores-moved-mean.md). That took the generated ratings from 1.6% and 3.0% above one job to 1.2% and 1.6%.
Leaving the biases wholly unscaled follows the mean as well, but raised the history's RMSE to 0.5249.

## What is left

Generated ratings end 1.2% above one job in two nights, and 1.6% in ten.

One job returns to every rating once the factors have settled. A series cannot: a model holds factors, and not ratings. The first of ten nights scores 0.725, so its ratings were fitted against item factors that were still mostly noise, and what they said about a user's taste is gone.
That does not explain all of the gap. One job on half of the ratings scores 0.542, so losing a tenth should cost less.

A reference in NumPy says how much of the gap could close. It solves each night exactly, by alternating variational Bayes with the planted variances, and takes the night before as its prior. One run each, on the same ratings:

| What a row hands to the next night | One job | 2 nights | 10 nights |
| --- | --: | --: | --: |
| Its whole matrix of curvature | 0.5139 | 0.5140 | 0.5147 |
| The diagonal, which is the size of AdaGrad's sums | 0.5139 | 0.5145 | 0.5174 |

So about 0.7% is the price of keeping one sum for each factor, and the rest is the update rule. The exact step falls with a row's number of ratings, and AdaGrad's only with its root, so one scale cannot suit both popular and rare rows.
`tests/bugs/learning/mf-nights-worse-than-one-job.py` shows the gap.

## Other update rules

We copied lockstep training into a small program, and tried rules on ten shapes of series. These are five, in percent above one job's RMSE, one run each.
*Sparse* has 27 noisy ratings for each user, in 8 nights. In *drift*, tastes move over 20 nights after a history. *By time* is ml-latest-small in 8 nights.

| Rule | 2 nights | 10 nights | Sparse | Drift | By time |
| --- | --: | --: | --: | --: | --: |
| Today's | 1.28 | 1.99 | 4.83 | -1.63 | 1.49 |
| Gradients fade from the start, at √share | 1.32 | 2.03 | 4.86 | -1.23 | 1.50 |
| That, and the divisor also grows by 0.1 of the squares, so that the step falls with a row's ratings | 1.24 | 1.91 | 4.90 | -0.14 | 1.38 |
| AdaGrad sums the unscaled gradients | 1.19 | 2.70 | 6.15 | -1.37 | 1.57 |
| A night pays only the L2 that it adds to one job's total | 1.10 | 1.61 | 5.10 | -1.86 | 1.34 |
| That, and biases at 0.7 | 1.03 | 1.50 | 5.33 | -1.82 | 1.12 |
| The best of a short random search over 12 such settings, with a penalty for any loss | 1.17 | 1.79 | 4.79 | -1.81 | 1.22 |

A step that falls faster gains on fixed tastes what it loses on moving ones. The lower L2 looked best, so we built it:

| RMSE | One job | Nights | With that L2 |
| --- | --: | --: | --: |
| 10 nights, the mean of three seeds | 0.5157 | 0.5241 | 0.5224 |
| History, and 4 nights | 0.5143 | 0.5160 | 0.5151 |
| Sparse | 0.9494 | 0.9896 | 0.9923 |
| 500,000 ratings with noise 0.8, 20 nights | 0.8283 | 0.8521 | 0.8567 |
| ml-latest-small, 5 nights, two shuffles | 0.8545 | 0.8633 | 0.8634 |
| By time | 0.8587 | 0.8768 | 0.8746 |

It was not kept. Noisy ratings lose as much as clean ones gain, and five runs on the script's ratings still ranged from 1.3% to 2.1%.
Much of that spread is set by the first night, whose RMSE varies from 0.68 to 0.70 between runs.

## Factors that have yet to grow

Thirty nights of 4,000 ratings by 3,000 users ended 20% above one job: the gradients had shrunk before the factors left their noise. In the small program, again in percent above one job:

| Rule | That month | 100 nights of 3,000 | 10 nights | ml-latest-small, 5 nights | A history of rank 3, and 20 nights |
| --- | --: | --: | --: | --: | --: |
| One scale for all factors | 17.4 | 5.4 | 1.99 | 0.87 | 0.14 |
| A floor of 0.4 | 10.4 | 7.9 | 3.14 | 1.09 | |
| Five times the initial noise | 19.7 | 5.6 | 1.77 | 1.05 | |
| Down to 0.3 of the L2 | 9.6 | 4.3 | 1.56 | 1.85 | |
| Up to the full step for small *rows* | 14.6 | 5.2 | 1.99 | 0.98 | |
| Up to half a step for *factors* whose mean square is under 0.1 | 8.6 | 4.6 | 1.99 | 0.91 | 0.22 |
| **The same, under 1.2 times the L2** | 8.7 | 4.4 | | 0.91 | 0.14 |

The last is in use, with [a lower threshold above rank 8](bugs/mf-small-nights-spoil-high-rank.md); the tables above are from before it. It takes the month from 20% and 18% to 9% on two seeds, and ml-latest-small by time from 0.8768 to 0.8706.
The other real runs of the last section, and a history at rank 32, moved by at most 0.0005. No rule that we tried brought the month under 6%: its first nights' ratings meet factors that are noise, and are never seen again.

## A taste that the first night missed

The rule above looks at each factor by itself, and a missing taste lies along no factor's axis. So one series in 16 ended over 2% above one job, until [the weakest direction was restrained less](bugs/mf-series-misses-a-taste.md).

## The finer rules

The manual states the rules that a user needs. These complete them.

- `mf`'s gradients fade over a job's second half.
