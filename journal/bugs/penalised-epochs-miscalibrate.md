# Several epochs with a penalty gave new rows a wrong level

**Found by** a model acting as an independent tester. Seven epochs with `--l2 3`, over sampled non-clicks and rare ids, scored new rows 8.6% too high. The manual listed like cases as a limit.

**Cause.** [The replay](../level.md#the-sample-has-been-trained-on) that takes a sampled row out of a weight treats the weight's other rows as an even stream, and guesses their number from their squares.
But one click has the squares of four other rows, and L2 acts once for each row. So weights that a click had raised were restored too little, and the others too much. Under L1, a heavy row wipes out small gradients that came before it, and keeps large ones.
Hashing makes it worse, since it gives most rare ids one or two neighbours: with 64 times the weights, the error was 3.4%.

**Tried,** in a small copy of the training. Errors in percent, for 20 columns of rare ids, and over 48 nights of eight shapes:

| | One in 8 kept, 7 epochs, `--l2 3` | Pareto weights, the same | Pareto, 4 epochs, `--l1 0.5` | Root mean square of all |
| --- | --: | --: | --: | --: |
| As it was | 8.3 | 9.1 | -9.6 | 3.6 |
| Given the true number of other rows | 1.9 | 2.8 | -9.6 | 3.0 |
| Trial weights, where n other rows have a share of 1 / n | 1.3 | 2.6 | 0.4 | 1.7 |
| **Trial weights, with fitted shares** | 0.5 | 0.8 | -0.4 | 1.3 |

A better guess of the number from the squares alone gained little, since the error goes with the weight's sign. Letting the other rows' further features share their answer made the whole worse.
Training a sample last was not built: see [the same choice for `deep`](deep-downsampled-night-scores-high.md).

**Fix.** `ReplayErrors` measures the replay. It deals 1 to 32 of the sample's rows to trial weights, trains each by the real rule with and without one more row, and corrects the replay by its mean error for that kind of row and those squares.
How common each number of rows is follows from the sample's own squares. Nothing is fitted to the nights above. Training and jobs of one epoch are unchanged.

Real jobs, before and after, as predicted over true clicks on new rows. One run each:

| Night | 7 epochs | 7, `--l2 3` | 3, `--l2 5` | 4, `--l1 0.5` | `fm`, 4 |
| --- | --- | --- | --- | --- | --- |
| One in 8 kept, 20 columns | 1.042, 1.021 | 1.086, 1.015 | 1.033, 1.002 | 1.003, 1.008 | 1.025, 1.009 |
| One in 30 kept, Zipf ids | 1.054, 1.031 | 1.032, 1.020 | 1.012, 1.009 | 1.031, 1.023 | 1.036, 1.008 |
| One in 10 kept, 1,000 ids a column | 1.025, 1.021 | 1.011, 1.011 | 1.002, 1.002 | 1.015, 1.014 | 1.051, 1.004 |
| Pareto weights | 1.031, 1.008 | 1.071, 1.011 | 1.040, 1.005 | 0.962, 1.008 | 1.060, 1.028 |
| Pareto trials | 1.006, 0.986 | 1.026, 1.003 | 1.015, 1.009 | 0.987, 0.983 | 0.998, 0.988 |
| No weights | 1.000, 0.999 | 1.022, 1.013 | 1.012, 1.008 | 1.001, 1.003 | 0.991, 0.988 |

**Cost.** No loss of `lr` above rose by more than 0.03%.

**What remains.** Features whose value is not 1, and alike columns whose gradients are scaled, get the replay alone.
Warm starts needed [a further fix](second-night-of-epochs-scores-high.md).

**Tests.** `tests/bugs/learning/penalised-epochs-miscalibrate.py` and `tests/cluster/test_new_rows.py`.
