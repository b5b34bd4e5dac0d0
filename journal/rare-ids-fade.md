# Rare ids do not fade

**The problem.** On [returning users](rare-ids.md), `deep`'s loss was [0.10 to 0.14% above](cost-of-the-speed.md) that of release 0.5.0 (a77cfe63), and the limit is 0.1%. The roundings that were suspected also halve the bytes of a row, and only 13 more bytes are allowed.

All jobs have 20 million rows of `bench/rare_ids.py`. Losses are in millionths, and ± is a standard error.

## What cost the loss

Default jobs differ by 0.1% from run to run. With one worker they differ by about half of that or less, so the roundings were compared there: plain rows of seed 1, on two cores of a busy Zen 5 machine.

| One worker | Runs | Change |
| --- | --- | --: |
| As it was | 154185 154136 154162 | |
| No signs | 154151 153979 154135 | -0.05 ± 0.04% |
| No signs, no 4 bits either way, and the network in float32 | 154050 154112 154072 | -0.05 ± 0.02% |

So all roundings together cost about 0.05%, and signs may be all of it. Replies and the network's bytes were not taken out by themselves.
By their rules, the local defaults give these rows the steps and the rows in flight that 0.5.0 did, and only more threads. That was read, not measured. So about half of the 0.10 to 0.14% is explained, and the rest is within two standard errors of chance.

**One worker is 0.3% better than two,** which surprised us. On that busy machine it shortened its steps to 13,000 rows, where two kept 32,768, and it has no other worker's step in flight. Twice the round trips gave default jobs 0.11%. Lateness is thus worth more than every rounding, but it costs time.

## What could win it back

Without signs a row takes 80 bytes more. So we looked for a better way to learn, first with one setting at a time: default jobs on four Zen 3 cores, two or three runs each. Cells are changes in percent, and those under 0.15 mean little. *Ads* is 10 million rows of `generate ads`, whose runs agree to 0.02%.

| Setting | Plain | Rare clicks | Weights | Ads |
| --- | --: | --: | --: | --: |
| The embeddings' rate is 0.08, not 0.15 | +0.41 | +0.16 | +0.46 | -0.05 |
| It is 0.3 | +0.02 | -0.23 | +0.19 | +0.03 |
| Their β is 0.5, not 1.3 | +0.01 | -0.05 | -0.23 | -0.01 |
| It is 3 | +0.11 | -0.15 | +0.28 | -0.01 |
| A rate of 0.4, and a β of 3 | +0.12 | 0.00 | +0.40 | +0.09 |
| The linear weights' unit is 0.1, not 0.018 | +0.03 | -0.14 | +0.14 | 0.00 |
| It is 0.4 | -0.01 | -0.19 | +0.10 | +0.37 |
| The fade is 0.3 times as long | +0.02 | -0.13 | -0.21 | -0.03 |
| The first layer starts 1.7 times as large | -0.06 | -0.28 | +0.53 | +0.03 |
| The network's rate is 0.007, not 0.0035 | -0.03 | -0.07 | +0.01 | +0.03 |
| A fifth of the [damping](late-gradients.md) | -0.05 | | | |
| `--min-count 2`, not 5 | -0.44 | | | |

No constant won everywhere. But `--min-count` showed what these ids lack: three more of a user's 40 visits are worth 0.44%.
A lower default was rejected. It would help this benchmark, and not the night, whose table it would make several times larger.

**The fade wastes visits too.** Every row's steps fell to nothing over the last 5% of the job, so that frequent ids do not keep the chance of the last few clicks. That throws away 2.5% of a rare id's rows, and such an id has no level to keep.
With one worker, a fade of 0.3 times the length cost 0.09%, and one of 3 times 0.2%. So it was too long for some ids and too short for others.

## The rule

A row's sum of squared gradients is about its clicks. A row with the sum `a` now regains `64 / (64 + a)` of what the schedule takes from its rate. It needs no state and no byte, and one more division, which 64 rows do together.
The 64 shrinks with a fade that holds fewer than 8,000 clicks, since in a small job the frequent ids have few clicks too. It is a field of the schedule, so the logs of older jobs replay to the same bits.

Default jobs on four Zen 3 cores, seed 1, with nine runs a cell, and eight with weights. The first line's weights are the three runs from above.

| | Plain | Rare clicks | Weights |
| --- | --: | --: | --: |
| As it was | 154594 ± 0.02% | 52470 ± 0.05% | 148138 ± 0.07% |
| **Rare rows are spared** | **154373** ± 0.03% | **52389** ± 0.04% | **148289** ± 0.07% |
| And β is 0.6 | 154457 ± 0.03% | 52367 ± 0.02% | 148126 ± 0.05% |
| And β is 0.6, the rate 0.2, and the damping half | 154365 ± 0.06% | 52322 ± 0.02% | 147811 ± 0.04% |
| And β is 0.6, and the network's rate 0.0055 | 154369 ± 0.02% | 52390 ± 0.04% | |
| And β is 0.8, and the first layer 1.4 times as large | 154303 ± 0.04% | 52338 ± 0.02% | 148517 ± 0.04% |

By itself the rule gains 0.14% on plain rows and 0.16% with rare clicks. With weights no gain shows: those runs spread too widely, and ten earlier ones without the rule averaged 148339.
The fourth line is better still. We left it, because a higher rate and less damping are what once made [large jobs unstable](late-gradients.md), and no large job was run with it. The 64 was not tuned: with one worker, 32 and 256 could not be told apart.

**Wrong guess:** that two workers lose because their level oscillates. A step's predicted clicks deviate by 3 to 8%, of which chance is 3%, and five times the damping made the loss 0.2% worse.

## On a seed that nothing was tuned to

Seed 2, on Zen 3, with three jobs at a time and the builds in turn. With 8 cores each job had its own. With 32 they shared all, and so had the defaults of 32.

| Rows, cores | 0.5.0 | Now | Change |
| --- | --- | --- | --: |
| Plain, 8 | 149475 149054 149343 149514 149395 | 149324 149352 149046 149240 149416 | -0.05 ± 0.07% |
| Plain, 32 | 149536 149659 149496 149537 | 149355 149471 149424 149376 | -0.10 ± 0.03% |
| Rare clicks, 8 | 50773 50762 50719 50779 50756 | 50730 50728 50715 50736 | -0.06 ± 0.02% |
| Rare clicks, 32 | 50792 50707 50744 50772 | 50668 50736 50705 | -0.10 ± 0.05% |
| Weights, 8 | 142469 142102 142306 142560 | 142581 142032 142176 141936 | -0.13 ± 0.12% |
| Weights, 32 | 142396 142335 142497 | 141934 142267 142664 | -0.09 ± 0.15% |

All six means are below the release's. For plain rows and rare clicks the limit is over two standard errors away. With weights it is under two in each line, and a little over two for both together.
On `generate ads`, 20 million rows gave 0.11903, 0.11905 and 0.11903 against the release's 0.11909. [Other sizes](sums-in-halves.md#whole-jobs) were no worse either. The night was not run with the rule.
