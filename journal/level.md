# The level, from a sample that the servers keep

The bias is a running average, so a model is calibrated to the rows that it saw last. The [closing sample](closing-sample.md) mended that by holding rows back, at a price:
24 archives were decompressed 2.6 times, five epochs counted as a small night, and groups numbered 0 to 23 could miss by 5%.

## Options

The level is one number, so it can be set afterwards: score a uniform sample with the final weights, and shift the bias to the counted click rate. The question is who holds the sample.

| Option | Verdict |
| --- | --- |
| Hold rows back, and keep their text under `--out` | One pass, but it writes a tenth of the night, and the level stays a running average. Not built. |
| Read the sample again | Inside an archive that is another pass. Heads alone miss: 1.095, when each archive is a day. |
| Workers keep it in memory | A lost worker takes its hours with it, and a resumed job has only its last ones. |
| **Each step carries its few rows to the shards' ledgers** | Exactly once by the ledger's own rule. A row's id picks its shard, so none is planned to hold more than 32 MiB. |

A worker reads a shard's share at a clock that only retired tasks allow, so a deposed primary cannot answer. The master saves the shift, and only then orders the export and the held-out scores, which both add it.
Nothing is written to a shard after its tasks retire, so replication is untouched. In the simulator the sample is every record, and must come back exactly once, with one shift in all orders.

The sample has a sixteenth of the rows, from 16,384 to 65,536, or 4,096 for each shard if that is more. Rows are drawn by weight, and clicks more often. Both labels are scaled to their counted totals.
Each row stores its own chance, so a wrong estimate of the night's size changes the sample's size and not its mean.

## What it gains

`bench/input_order.py SCRATCH --rows 2400000`, one run each: loss above the sequential learner's, and calibration.

| Case | Closing sample | Level sample |
| --- | --: | --: |
| A daily cycle | +0.07%, 1.002 | +0.04%, 1.000 |
| The same, without the last hour's clicks (3.4% of all) | +0.08%, 0.966 | +0.05%, 0.970 |
| Three runs of different kinds | +0.16%, 0.984 | +0.06%, 0.997 |
| A viral value | +0.05%, 0.995 | +0.02%, 0.995 |
| Drift | +0.64%, 1.135 | +0.51%, 1.130 |
| Drift and a cycle | +0.61%, 1.142 | +0.49%, 1.139 |

The loss falls because no row is trained out of order or at a fraction of its gradient. The drifting nights' click rates are 1.127 and 1.136 times the held-out ones.

`bench/quality.py` at 5 million rows is within its bounds. So are its small cases, except 40 warm starts: +1.54%, where the closing sample had +1.52% and the bound is 1.5%.

These are single runs on a 32-core machine at a load of 40 to 90:

| | 0.2.0 | Closing sample | Now |
| --- | --: | --: | --: |
| CPU-seconds of five epochs over 8 zstd files of 1.25M rows | 35 | 48 | 29 |
| Planning five epochs over 16 such files by HTTP: seconds, CPU-seconds | 2.4, 9.0 | 2.9, 10.0 | 0.4, 0.4 |
| The same, over 160 files | 0.9, 1.0 | 0.5, 0.5 | 0.5, 0.4 |
| Planning 48 local files for 24 workers | 1.7, 9.4 | 1.5, 9.4 | 0.2, 0.4 |

The last row was a second pass of its own: half of the files were just over half a worker's share, and got restart points. Now they do only if whole files would leave workers idle for a third of the job.
Fewer than twelve archives still get them, since their order could not be sampled otherwise. So do fewer archives than workers.

A held-out archive's pass is now the longest wait in planning: 0.8 s for a million rows. Without it the job was 0.25 s shorter, and with six million rows 0.4 to 1.8 s longer.
It stays, because the gate's comparison would otherwise see only the archive's head.

## The sample has been trained on

We guessed that this could not matter, since a row's own update has a mean of zero. But it spreads the margins, and that raises the mean prediction.
With 8,000 columns and 6,000 rows the model had memorized its night (AUC 0.99999), and new rows scored 6% low.

So each sampled row is scored as if it had been left out (`src/models/lr/weight_replay.cc`). A row's id is its split's number and its place there, and the draw follows from the id.
So the same rows are drawn in every epoch, and a scorer has all of a row's residuals. It also reads each weight's sum of squared gradients.

For each of the row's weights it replays AdaGrad, with the other rows spread evenly over the night. They pull the weight somewhere, and their curvature and L2 wear away what it has.
The final value gives their pull, and a second replay without the row gives the answer. That is exact for a key of one row, and `lr` has no fitted constant.

### Options

Each figure is predicted over true clicks on new rows. These are from a NumPy model of the training, with 2% of the unclicked rows kept.

| Method | 12 columns of 1M ids, 1 epoch | 3 epochs | And `--l2 5` | 6 columns of 30,000, 3 epochs |
| --- | --: | --: | --: | --: |
| Score the rows as they are | 2.24 | 4.23 | 3.20 | 2.29 |
| Subtract the row's real updates, and undo its damping | 1.021 | 1.502 | 0.855 | 1.162 |
| Keep shadow weights that never get the row's gradients | 0.988 | 0.952 | 0.989 | 0.835 |
| Replay, with the other rows' answer to the row | 1.009 | 1.014 | 0.927 | 1.009 |
| **The same, with no other row heavier than the key's squares** | 1.008 | 1.008 | 0.994 | 0.998 |

We guessed that shadow weights would be exact. But the other rows of a key push back against the row, and without it they would not have.
Storing each weight's value at each visit, or the row's place in the night, gained nothing. Two exact ways were not built:

- **Train the sample last, after scoring it.** That needs steps after the tasks retire, and the scored model is not the published one. A sample drawn by weight holds all heavy rows, and a small night whole.
- **Train a twin without the sample.** It doubles the weights and the work.

A hash of a row's content could not serve as its id, since a night of few columns has few distinct rows.

### What it gains

Single jobs with three workers, over twelve columns of a million ids: 300,000 rows, or what is kept of 600,000 (10%) or 3 million (2%). Each cell is before and after, against the night's own click rate.
Before (commit a7d65f1), a draw knew one epoch's residual, and guessed the others from the row's rarest key.

| Night | 1 epoch | `--l2 5` | 3 epochs | 10 epochs, after |
| --- | --: | --: | --: | --: |
| No weights | 1.002, 1.002 | 0.993, 1.003 | 0.972, 1.004 | 1.014 |
| 20 trials in every row | 1.008, 1.003 | 0.980, 1.000 | 0.931, 1.012 | 1.049 |
| Pareto `--trials` | 1.007, 1.004 | 0.957, 1.009 | 0.868, 1.046 | 1.075 |
| Pareto `--weight` | 1.016, 1.005 | 0.901, 1.019 | 0.879, 0.959 | 0.918 |
| 10% of unclicked rows kept | 1.016, 1.002 | 0.969, 1.003 | 1.075, 1.007 | 1.043 |
| 2% kept | 1.056, 1.020 | 0.922, 1.001 | 1.713, 1.006 | 0.878 |

The gate refuses the last night without L2, as 0.2.0 did: it predicts under half of the clicks on its own rows.
Six later nights had other seeds, shapes and click rates. With up to three epochs, L1 or L2, `lr` scored five from 0.993 to 1.023. The sixth, of Pareto trials, scored up to 1.052, and its own rate was 0.977 of the true one.
Four warm starts of three epochs scored 0.987 to 1.004. Scoring the sample of a million Criteo rows takes about 0.1 CPU-seconds more than before.

- **A fitted guess** (commit 37efe86) moved margins back until the sample had most of the training's loss. It scored 0.74 to 1.34 in one epoch.
- **Centring.** We guessed that common keys could not matter. With 2,000 columns of two values the level was 6% low: a step's other rows get the opposite of a row's residual, and half of them share each key.
- **Rounding.** The row's gradients are rounded to bfloat16, as they were pushed. Allowing 1% for that instead hid a heavy row's neighbours: 0.90 against 1.00.
- **L1.** A weight of 0 is replayed too. Skipping it gave 1.33 at `--l1 3` with three epochs and 2% kept; now 1.05.

### Heavy rows fade sooner

Eight epochs over Pareto weights and 20 columns of rare ids scored new rows at 0.89. We printed the left-out margins by the row's weight. The replay took out a memorized 1 to 4.5 almost exactly for rows that weigh under 20,
but left unclicked rows over 100 about 0.23 too high, and those hold 27% of the night.

A heavy row makes its keys' later steps tiny, so the other rows show only in what they did before its first visit. The replay scales that up to all epochs, by how their gradients fade.
It took that fading from all rows' squares, which the heavy rows dominate, and those are learnt by heart in two epochs. A key's other rows are light, and keep pulling.

| Change | Script's night | 6 columns of 30,000 ids | Left-out margin of clicks that weigh over 100 (light ones: -1.6) |
| --- | --: | --: | --: |
| None | 0.896 | 0.960 | -1.49 |
| The fading of the rows that are light enough to be the key's others | 1.062 | 1.016 | -2.18 |
| **And where the others' squares are lost in rounding, take the most that could be** | 1.037 | 1.010 | -1.70 |

With only the first, such keys had no other rows to tell the fading, and their remainder was scaled up about 16 times. Not built: scoring light rows in place of heavy ones, which is wrong where weight goes with the features;
and holding rows out of training, which in a sample drawn by weight takes all the heavy ones.

Two fresh seeds, 50,000 rows, one run each. Each cell is before and after. The held-out loss did not rise by more than a run's noise.

| Night | Seed 3 | Seed 4 |
| --- | --: | --: |
| Pareto weights up to 1,000, 1 epoch | 0.988, 0.986 | 1.007, 1.006 |
| 3 epochs | 0.927, 0.995 | 0.946, 1.012 |
| 8 epochs | 0.879, 0.999 | 0.900, 1.024 |
| 20 epochs | 0.827, 0.941 | 0.837, 0.967 |
| 8 epochs of `fm` | 0.880, 0.989 | 0.911, 1.042 |
| 3 epochs, `--l2 5` | 0.992, 1.038 | 1.001, 1.049 |
| 3 epochs, `--l1 0.5` | 0.878, 0.908 | 0.902, 0.933 |
| Pareto trials, 8 epochs | 1.035, 1.022 | 1.044, 1.014 |
| 5% of unclicked rows kept, 8 epochs | 1.011, 1.009 | 1.029, 1.028 |
| No weights, 8 epochs | 0.996, 0.996 | 1.004, 1.004 |
| `fm`, 4 epochs over 12 columns of 1,000 ids | 1.193, 1.206 | 1.151, 1.165 |

### Factors

In one epoch `fm` scores as `lr` does, and its factors are left as they are. In more, they learn their rows by heart. So a sampled row then also keeps its factors' gradients.

| Method | 30 columns of 3,000 ids, 20% kept, 3 epochs | 8 mixed columns, 5% kept, 6 epochs |
| --- | --: | --: |
| Leave the factors in | 1.43 | |
| Work out the gradients from the final factors | 0.21 | 0.01 |
| Keep the gradients | 1.21 | 1.29 |
| And let the other rows' gradients grow as the sample's do | 1.10 | 1.14 |
| The same without wear | 0.98 | 0.67 |
| **With 0.6 of the wear** | 1.04 | 1.01 |

The 0.6 is fitted: other rows also pass a change on to their other factors, which return it. Deriving that from the pair weights was unstable.
Five nights that it was not fitted on scored 0.965 to 1.009 with two to four epochs.

### Jobs of earlier releases

They kept no sample, and 0.1.0 counted no labels. So a resumed job reads its input once more, draws the sample then, and estimates the residuals in four rounds.
Those must be centred, as the training's were. Uncentred, they ran away: 0.29 with three epochs.

| A daily cycle, interrupted | 0.1.0, before | 0.2.0, before | Now, from either |
| --- | --: | --: | --: |
| No weights | 1.33 | 1.00 | 1.00 |
| 15% kept | 1.46 | 1.01 | 1.00 |
| The same, 3 epochs | 1.74 | 1.00 | 0.95 |
| 5 epochs | 1.05 | 0.98 | 0.84 |

We tried leaving a resumed 0.2.0 job of several epochs to its closing sample. On a night with 15% kept it was published at 1.43 and 1.58, where the gate refuses it with the shift. So every resumed job is shifted.

### Left

The replay is still an approximation, and its error grows with the overfitting. All of these need weighted rows and ids that hardly recur, and the gate refuses only the worst.
These figures are from before [the replay's errors were measured and taken off](bugs/penalised-epochs-miscalibrate.md), which brought those with a penalty within 3%.

- Pareto weights and three epochs: up to 5% with L2, and 10% with `--l1 0.5`. Twenty epochs: up to 6%.
- Unclipped Pareto trials, where a few rows hold much of the night and sites differ: 0.86 to 1.08 of the night's rate. That rate is then mostly those rows' sites', so part of this is no error.
- `fm` with four to six epochs: 0.79 to 1.21, and 1.25 on a fresh seed. That seed gave 0.915 with `--l1 0.5` and 1.05 with `--l2 5`.
- The last two rows of the table above.

## Small nights

We guessed that they no longer needed mixing. In file order most were as good, but 48,000 rows with an hour column lost 0.5%: each hour passed before its weight could be told from the bias.
At 240,000 rows file order was better. So nights of under 200,000 rows are mixed, in a sixteenth of the pieces that the bias used to need. That took 30,000 quoted rows from 6.1 CPU-seconds to 2.4.

A warm start on 12 rows moved every prediction to their click rate. Under 200 rows it now keeps the running bias.

The public samples lose 0.07% (Criteo) and 0.3% (Avazu) against the finer pieces, and are level with 0.2.0. Three orders of the same rows differ by as much.

## The first bias

In a first night in order of time, the hours' weights took a part of the way from a bias of 0, and rows with an empty time scored 1.68 times their true chances (0.2.0: 1.47).
The servers now start the bias at the sample's log odds: 1.35. Rows under a new `day=` folder went from 1.16 to 1.08.

With an hour column and 5% clicks, twelve runs scored 1.06 to 1.36 on rows without the hour; before, 1.13 to 1.59; and 0.2.0, 1.11 to 1.34.
The hours' own weights are noisier there than 0.2.0's: an error of 0.12 against 0.08. A bias that averages over all rows whenever a step has one hour brought the first to 1.00 to 1.14, and gained 0.1% at 240,000 rows.
It lost 0.1% in two of three nights of 2.4 million, so it was not kept.

A value that training never saw scores as [its column's average](unseen-values.md).

## Sorted by label

The weights still need both labels in a step, so such input is mixed as before. To find it in any number of archives, the survey now reads the first one, and then the last, until its first label comes back.
With rare clicks in no order that takes a few thousand rows.

**Left:** a sorted archive that needs seeks of over 2 GiB is refused. Many sorted archives are all read once by the submitting machine.

## The finer rules

The manual states the rules that a user needs. These complete them.

- If clicks weigh under 1, and 16 times more or less than in the parent's night, then beta, the optimizer's state and inherited penalties follow. A weighted model from before 0.3.0 records no unit.
- Input counts as sorted by the chance of a click, and is mixed, if the features and the click rate change together along it by more than a daily cycle or a time column explains.
- A warm start also weighs in its parent's level, and on under 200 rows is not shifted. Each row of the level sample is scored without its own updates.
- The servers keep a *level sample* of the rows. After training, the bias is shifted by it so that the mean prediction is the night's click rate.
