# `deep` predicted a quarter too many clicks after a night with sampled non-clicks

**Found by** a model acting as an independent tester. A night kept one unclicked row in 30, with `--weight`, and had eight columns of long-tailed ids. New rows scored 1.28 times their true chances, with exit 0.

**Cause.** The level sample was scored after it had been trained, and `deep`, unlike [`lr`](../level.md#the-sample-has-been-trained-on), left each row's own update in its ids.
Among rows of one weight, clicks pull up as much as the others pull down. Here the unclicked rows hold nearly all the weight, and each had pulled its ids far down. So the sample seemed too low, and the bias was raised.

**Fix.** With weights, trials or several epochs, a sampled row keeps the gradient of each column's embedding, the job's progress, and whether each id had a row yet. Workers can now read an embedding's sums of squares.
`OwnUpdates` replays the rule with the rate's schedule, takes the row's steps out of its ids, and the network scores what is left. Training is unchanged. The choice is stored in the job, so an interrupted job of an earlier release ends as it was planned.

Predicted over true clicks on new rows, with the luck of the night's own labels divided out. One run each, on 50,000 or 100,000 generated rows:

| Night | Before | After | Without the other rows' answer to the row |
| --- | --: | --: | --: |
| One in 30 kept, Zipf ids | 1.280 | 1.007 | 0.991 |
| One in 100 kept | | 0.995 | 0.979 |
| One in 30 kept, `--min-count 4`; `--l2 1` | | 1.006; 1.016 | 0.993; 1.013 |
| One in 8 kept, 20 columns of rare ids | 1.190 | 1.001 | 0.996 |
| One in 10 kept, 12 columns of 1,000 ids | 1.062 | 1.007 | 1.000 |
| Pareto weights; Pareto trials | | 1.007; 1.007 | 1.006; 1.002 |

We first blamed the last 4% of the fifth row on the network's own memory. It was a wrong index for folded columns, which the unit test found.

Training a sample last was not built. It reads the input again, and a sixteenth of a small weighted night leaves the level more chance than the replay has error.

**Cost.** A sampled row of 39 columns takes 3 KB in place of 350 bytes, so such a job's sample has at most 11,000 rows for each shard. Other jobs are unchanged.

**What remains.** In a second epoch the network learns to read a row's label from its ids, and small errors of the replay grow. With sampled non-clicks, two epochs scored new rows 6% too high, and 27% in a model that the gate refused.
`deep` takes `--epochs` only with `--eval`, so the gate sees the result.

**Tests.** `tests/bugs/learning/deep-downsampled-night-scores-high.py`, `tests/cluster/test_new_rows.py`, and `ASampledRowIsScoredWithoutItsOwnStep`.
