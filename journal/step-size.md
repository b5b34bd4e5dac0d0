# How large a step may be

Larger steps are cheaper: a row has 5.9 distinct keys in a step of 4,096 rows, 4.1 at 16,384 and 2.8
at 65,536. The question is what they cost in loss. Figures are from `tests/reference/replay`, one run
each. *Delay* is the windows between a read and its push: about 1.5 is expected of the pipeline (not
measured), and 4 is the most that the default staleness of 3 allows.

## Plain data misleads

24M rows, 16 workers, delay 1.5. Tuned sequential AdaGrad scores 0.38357.

| Step rows | 4,096 | 16,384 | 32,768 | 65,536 |
| --- | --: | --: | --: | --: |
| Windows in the job | 366 | 92 | 46 | 23 |
| Log loss | 0.38368 | 0.38367 | 0.38367 | 0.38395 |

This suggested that 40 windows would do. Harder data said otherwise (5M rows, 16 workers, rate 0.08;
excess over tuned sequential, at delay 1.5 / 4):

| Windows | Correlated | Viral value | Drift | Click rate 0.5% |
| --: | --: | --: | --: | --: |
| 610 | 0.01 / 0.05% | 0.01 / 0.02% | 0.08 / 0.08% | 0.05 / 0.12% |
| 256 | 0.04 / 0.17% | 0.08 / 0.10% | 0.07 / 0.08% | 0 / 0% |
| 153 | 0.09 / 0.41% | 0.29 / 0.31% | 0.09 / 0.10% | 0 / 0% |
| 76 | 0.30 / 1.3% | 0.65 / 0.67% | 0.11 / 0.11% | 0 / 0% |
| 38 | 0.79 / 5.5% | 1.2 / 1.3% | 0.17 / 0.20% | 0 / 0% |

(The row for 256 has the later centring of `centring.md`.) The two limits pull in opposite directions.
Correlated columns all correct the same error, so they want a lower rate. A weight moves at most
2 × rate × √windows, so a late value of weight 1.5 wants a higher one. Only more windows help both.

We first chose 256 windows at staleness 3. The next table moved that to **320**, that is,
rows / (80 × workers × (staleness + 1)): primaries gather small steps before they commit, which may well
bring the delay near its bound.

## 800 workers

Rows generated afresh for each step, 20 matrices. The yardstick is the same code with small windows
and no delay, not the sequential tool, which needs the rows on disk.

| Data | Step rows | Windows | Delay | Log loss | Yardstick | Excess |
| --- | --: | --: | --: | --: | --: | --: |
| 100M, correlated | 488 | 256 | 1.5 | 0.38271 | 0.38265 | 0.02% |
| 100M, correlated | 488 | 256 | 4 | 0.38347 | 0.38265 | 0.22% |
| 100M, click rate 0.5% | 488 | 256 | 1.5 and 4 | 0.028478 | 0.028455 | 0.08% |
| 100M, correlated | 390 | 320 | 4 | 0.38309 | 0.38265 | 0.11% |
| 1.5 billion, correlated | 16,384 | 114 | 2 | 0.38199 | 0.38071 | 0.34% |

The loss follows the windows and the delay, much as with 16 workers, and not the step's size. So steps
of 16,384 are too large for 1.5 billion rows. For twelve billion they make 915 windows, and the default
of 32,768 makes 458, so both should keep within 0.2%. That is an extrapolation: twelve billion rows were
not replayed.

## Factorization

20M ratings, 16 workers, delay 1.5, rate 0.2, starting noise 0.1 / 0.03. Sequential: 0.5314 after one
epoch and 0.5175 after three.

| Step rows | 2,048 | 8,192 | 32,768 |
| --- | --: | --: | --: |
| One epoch | 0.5347 / 0.5310 | 0.5375 / 0.5345 | 0.5665 / 0.5854 |
| Three epochs | 0.5186 / 0.5186 | 0.5188 / 0.5187 | 0.5192 / 0.5199 |

Factors take some dozens of windows to grow out of their noise, which one epoch cannot spare. So we
first took 600 windows for one epoch and 160 for more, and noise of 0.05.

Single runs had hidden a tail: the cluster test then scored 0.527 against 0.517. We suspected the pacer
and the order of grants, but it happened with the pacer off, and a bad run's trace showed even progress
and only a plateau in the loss. Replays from 80 seeds (500,000 ratings, 4 epochs, delay 4) reproduced it:

| Windows | Change | Median | Worst | Runs over 1% above sequential |
| --: | --- | --: | --: | --: |
| 160 | | 0.5193 | 0.5492 | 12 |
| 160 | Delay 1 | 0.5180 | 0.5268 | 1 |
| 160 | Rate 0.25 | 0.5210 | 0.5587 | 8 |
| 160 | Rank 12, above the planted 8 | 0.5205 | 0.5208 | 0 |
| 640 | | 0.5182 | 0.5212 | 0 |

It looks like a factor that starts late. **Chosen: 640 windows**, as a spare rank helps only when the true one is known.

## The finer rules

The manual states the rules that a user needs. These complete them.

A job has at most 32 workers for each step in flight, so that no task waits 30 s for its turn.

Servers add up gradients over a window because a frequent weight would overshoot if a hundred workers all pushed a full update to it.

The default beta of `lr` is 10. It is lower if a sample of the series' first night shows that [rare ids differ widely](beta-of-rare-values.md), as returning users do. It is larger for very wide rows, and for [columns, `libsvm` features or list items that say the same thing](alike-columns.md). L1 and L2 then weigh more on those too.

The default `--epochs` of `mf` is 4 million divided by the ratings of the whole series, but from 3 to 10, and at most 5 if a third of them are from earlier nights. A small night of [very noisy ratings](noisy-ratings.md) gets 1 or 2, if those do better in a trial.

A warm start may change the unit of `--weight`. If it changes by a factor of 16 or more, and clicks weigh under 1, training adapts. A weight above 1 always counts as that many rows.

A warm start may not move a column to another matrix, because a hashed weight cannot be traced back to its column.

A new hashed model divides its weights among its matrices by how many distinct values each has.

The windows of `adam` and `shampoo` are counted in steps.

The default learning rate, beta and `--l2` of `mf` follow from the deviation of the ratings, and from their number in the whole series.
