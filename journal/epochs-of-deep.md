# Epochs of `deep`

## The problem

After three epochs over weighted rows, `deep` [scored new rows 5 to 60% too high](bugs/deep-weighted-epochs-score-high.md). We first took that for a fault of the level, and tuned the replay of each row's own updates. But the held-out loss had risen by 16 to 113% too, so the model itself was ruined.
In a second pass each row's label is in its own embeddings, and the network learns to read it there.

## The cure

Each epoch starts from empty embeddings, and only the network goes on. A chain of one-epoch jobs that spelt all values anew showed that this works. Keeping the embeddings of frequent values left new rows 4% high, so all are restarted.

Each cell has the predicted over the true clicks on new rows, and their loss. Each is one run on 50,000 rows.

| Night | 1 epoch | 3 epochs before | 3 epochs | 3, with 3 workers | 10 epochs |
| --- | --: | --: | --: | --: | --: |
| 16 columns of rare ids | 0.996, 0.1453 | 1.089, 0.3088 | 0.997, 0.1453 | 0.998, 0.1453 | 0.996, 0.1454 |
| 12 columns of 1,000 ids | 0.997, 0.1450 | 1.142, 0.1682 | 0.996, 0.1449 | 0.994, 0.1450 | 1.000, 0.1451 |
| Zipf ids, one unclicked row in 30 kept | 1.000, 0.0717 | 1.371, 0.1319 | 1.000, 0.0717 | 1.000, 0.0717 | 1.002, 0.0718 |
| True interactions | 0.991, 0.1576 | 1.172, 0.2592 | 0.997, 0.1534 | 0.998, 0.1532 | 0.996, 0.1541 |

Another run of the last night with three workers, on a crowded machine, gave 0.969 and 0.1574.

## How a table restarts

Tasks cross from one epoch to the next at different times, and a task may hold splits for an eighth of the job. We weighed four ways, and built only the last.

| Way | Against it |
| --- | --- |
| A barrier in the master, and then an empty table | Every task waits for the slowest at each boundary, and snapshots and deltas assume that rows are dropped only between jobs. |
| The servers empty the table at a count of rows | The count is an estimate, and epochs overlap. Some rows would be in the model twice, and some not at all. |
| Other keys in each epoch | It needs no change to the servers, but the table grows with every epoch. Jobs that fit today would be refused. |
| **Each row restarts by itself** | Reads and pushes must name their epoch. |

- A grant tells the worker each split's number in the job, and so its epoch. A step or span ends where the epoch changes. A redone step has the same cursor, and so the same epoch.
- A push names the epochs that are left, in the upper half of a 64-bit count that was always 0 there. The logs of release 0.5.0 therefore read as before.
- A row already records its age, for expiry. In such a job the age lies below the matrix's by the epochs that were left at the row's last push. So the last epoch leaves ordinary ages, and snapshots and models need no new field.
- A push of a later epoch empties the row first, and a push of an earlier epoch is ignored. Whatever their order, a row ends with exactly the pushes of the last epoch.
- A read finds only the rows of its own epoch. We thought of giving a late task the newer row, but a task that is a whole epoch late would find its own labels there.
- The export leaves out the rows that the last epoch has not pushed to.

The embeddings' rate fades at the end of each epoch, and their damping depends on the rows so far. The job's count of rows cannot tell where an epoch began: an error of 2% in the estimate would be two whole epochs after a hundred. So each push also carries its place in the input, from its split's number and its record.

The first build crashed every server, since `Weights::Check` took the epoch in a read for the values of a push. The unit tests' reads now go through the same parser and check as real ones.

## Round trips

A network gets 300 round trips in a job, and at first the last epoch had only its share of those. The table above is from that build. With 40 epochs the share was 7, and the night with interactions ended at 0.178, where steps of 256 rows gave 0.156.
We guessed that 30 trips in an epoch would do, and two of our tests said otherwise. Their night has interactions whose columns predict nothing alone, and empty embeddings must find those anew. This is its loss over the true model's, for four seeds:

| Job | Loss |
| --- | --- |
| One epoch | 1.006 to 1.023 |
| 3 epochs that share 300 trips | 1.030 to 1.039 |
| 3 epochs of 300 trips each | 1.004 to 1.037, with three seeds under 1.01 |
| 4 epochs at a rate of 0.006, sharing 300 trips | 1.08 to 1.33 |
| The same, with 300 trips each | 1.004 to 1.008 |

So each epoch now has the steps and the rows in flight of a job of its own. The night with true interactions then ends at 0.1560, 0.1550 and 0.1530 after 3, 10 and 40 epochs. The smaller steps make a job of many epochs slower than before.

## A trace of the frequent ids

Even with all its trips, the last epoch [sometimes missed an interaction](bugs/last-epoch-misses-interaction.md) that earlier epochs had found. Embeddings of zeros lie on a saddle: no id of a pure interaction has a gradient until its partners have moved.

We guessed that only rare ids do harm, and first built the obvious cure: a row whose bias has a large sum of squares belongs to all epochs. That cured the test's night, and **the guess was wrong**. Twelve columns of ten values each, with 5,000 rows for every value and no signal, lost 0.8% and scored new rows 3% high. No id can hold a label there, but twelve of them name a row, and the network learns the label from that. So the restart also protects the network, by taking away the inputs on which it has learnt rows by heart.

What works is to shrink. A real interaction grows back from a small trace, and noise does not. Each cell has predicted over true clicks and the held-out loss after three epochs, as the mean of two or three runs on 50,000 weighted rows. The held-out clicks have a chance of 1.4%, which a night's cells share. "Frequent" means a sum of squares of 17 for each column, or a quarter to 0.4 of that where marked.

| Night | All restart | Frequent ids stay | Frequent keep 0.3 | Frequent keep 0.1 | Frequent keep 0.03 (0.4) | All keep 0.1 | All stay |
| --- | --: | --: | --: | --: | --: | --: | --: |
| 16 columns of rare ids | | | | 0.995, 0.1471 (0.25) | | 1.041, 0.1476 | |
| 12 columns of 1,000 ids | 0.990, 0.1466 | 0.991, 0.1466 | | 0.995, 0.1467 (0.25) | | 1.007, 0.1473 | 1.168, 0.1741 |
| 12 columns of 30 | 0.991, 0.1468 | 1.060, 0.1490 | | 0.994, 0.1468 (0.25) | | 0.993, 0.1469 | 1.066, 0.1493 |
| 12 columns of 10 | 0.991, 0.1467 | 1.030, 0.1479 | 0.998, 0.1469 | 0.992, 0.1467 | | 0.992, 0.1467 | 1.032, 0.1479 |
| Zipf ids | 1.011, 0.0710 | 1.023, 0.0711 | 1.014, 0.0711 | 1.012, 0.0710 | 1.011, 0.0710 | 1.035, 0.0711 | 0.707, 0.1249 |
| True interactions | 1.013, 0.1552 | 1.056, 0.1537 | 1.032, 0.1539 | 1.027, 0.1539 | 1.016, 0.1553 | 1.024, 0.1553 | 1.056, 0.1538 |
| The same, beside rare ids | 0.989, 0.1550 | 1.039, 0.1520 | 1.010, 0.1519 | 1.003, 0.1520 | 1.000, 0.1526 | 1.024, 0.1522 | 1.109, 0.2196 |

On the test's night, 15 seeds each made 0.3, 0.1 and 0.03 look alike, all under 1.008 of the planted loss. So we chose a sixteenth for rows with a sum of squares of 128. **That was too few runs.** With 60 values of `--seed`, a sixteenth still missed the interaction. A quarter did not, but cost the nights without a signal 0.2%. Those nights' ids have sums of some hundreds, and the test's of thousands, so the trace now follows the sum s of the row's bias, with no threshold: it is s / (s + 2048) / 2.

The first two columns are the test's night, as its loss over the planted one. The others are means of three seeds.

| Trace | Runs over 1.02, of 60 | Worst | 12 columns of 30 | 12 columns of 10 | True interactions | Beside rare ids |
| --- | --: | --: | --: | --: | --: | --: |
| None | 8 | 1.065 | 0.993, 0.14677 | 0.992, 0.14669 | 1.010, 0.1558 | 0.991, 0.1529 |
| A sixteenth | 3 | 1.042 | 0.995, 0.14682 | 0.992, 0.14671 | 1.017, 0.1548 | 1.000, 0.1531 |
| A quarter | 0 | 1.015 | 1.005, 0.14713 | 0.999, 0.14693 | 1.029, 0.1538 | 1.008, 0.1520 |
| **By the sum of squares** | 0 | 1.010 | 0.996, 0.14686 | 0.998, 0.14688 | 1.025, 0.1538 | 1.006, 0.1521 |
| No restart, much as in release 0.5.0 | 0 | 1.012 | 1.066, 0.1493 | 1.032, 0.1479 | 1.056, 0.1538 | 1.109, 0.2196 |

The nights of rare ids, of 1,000 ids and of Zipf ids lose the same as without a trace, within 0.02%. A night of frequent values without any signal loses up to 0.13% more than without one, and still 0.7% less than without a restart. A weighted night of true interactions scores new rows about 1.5 points higher than without a trace, and 3 lower than without a restart.

## What went

`OwnUpdates` replays one epoch, and the level sample is drawn in the last epoch only. Unweighted rows need no replay at all. `deep` no longer demands `--eval` for several epochs.

A job that release 0.5.0 began keeps its embeddings, as it did. Its level is now found from each sampled row's last epoch alone. On the job in `tests/released/0.5.0-deep-epochs.tar.xz`, which has no weights, both programs end at a mean prediction of 0.429 to 0.430. Weighted rows were not compared. Such a job always has `--eval`.

## Warm starts

Each epoch would have to begin from the parent's embeddings, which takes a second copy of every row that tonight touches. That is not built, so a warm start with several epochs is refused.

## PyTorch modules

They share the fault. A module of embeddings under two layers, trained for three epochs on the Zipf night, had a held-out loss of 0.144, where a constant has 0.073. It predicted 4.8 times the clicks, and the gate refused it.
The cure does not carry over, since a module may be little but embeddings, as a factorization is, and would then keep only its last epoch. So modules keep their embeddings, and still need `--eval` for several epochs.

## Tests

`ARestartingTableEndsWithTheLastEpochsPushesInAnyOrder` tries all orders of five pushes. The audit `lanes` of `tests/audit/deep.py` strikes a job of two epochs and several workers, and reads from the model's sums of squares that each row is in it exactly once.
