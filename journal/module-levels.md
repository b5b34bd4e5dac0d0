# Levels for PyTorch modules

## The problem

A tester's module predicted 1.11, 0.90 and 0.94 of Monday's clicks, conversions and value after Sunday's job. A week of `generate funnel`, at 300,000 rows a night, gave 1.10, 0.87 and 0.99. A module that embeds the weekday did no better, since gradients cannot tell a weekday from the level within one night. Only the built-in models had [the table](level-table.md) that can.

## The design

A module's job plans, counts and fits that same table, and its scorers add the same day levels. No formula of the calibration changed.

| Question | Choice | Why |
| --- | --- | --- |
| Which modules get it? | Those whose job gives `--event-time`. | Scored rows must then have that column. A module's rows so far needed only the columns that it reads, so a default would break requests that work today. No types are inferred for a module either. A job without the option is as before. |
| A loss of the user's | Refused with the option, as is `labels=`. | Under a weighted or a ranking loss, the module would undo each night's level, and the table would add it again. |
| A module that reads the time | Nothing special. | The probe measures what embeddings give each hour and weekday. What a raw number gives is part of each cell's prediction, so the table fits only the rest. |
| Raw numbers | The level sample and the probe carry them. | Made-up numbers would need no storage, but a module may fail on them. The price is that `report.json` has the numbers of up to 512 rows, as it has their vectors. `forget` drops such a row whole. |
| Long rows | A module's probe passes over them. | The built-in models' probe cuts them off, and a module would get NaN for the rest of a vector. |
| The order of the rows | As before. | Mixing the hours, as `deep` does, cost conversions up to 0.5% of loss on five of eight nights. It gained 0.3% on the first night's clicks, and nothing from the fourth night on. |

## A row's own step

The first version scored the level sample as it had been trained. Conversions then came out at 0.90 to 0.96, where the module without a table had 0.97 to 1.01. [`deep` had the same fault](several-outputs.md#a-wrong-guess-a-rows-own-update-does-not-cancel): a click raises its own ids, and so its predicted conversion.

`deep`'s cure needs its linear weights and its one input for each column, so a module has a shorter one in `own_gradients.h`. A sampled row keeps the gradient of each embedding that it used. After training, AdaGrad's step is worked out from the id's squares and worn down by the id's later rows, and the module scores the row once more without it. It leaves out that the row's squares have slowed the other rows' steps. Like `deep`'s, it is skipped for one pass over unweighted clicks.

## Figures

Each cell is one run on `generate funnel`: the next day's loss under the planted truth, and the predicted total over the planted one. A night has about 1,800 conversions, so their level is off by 3% by chance.

| Trained, then scored | Model | Clicks | Conversions | Value |
| --- | --- | --- | --- | --- |
| Monday, Tuesday | Without a table | 0.21489 × 1.019 | 0.41735 × 0.985 | 0.983 × 0.941 |
| | With it | 0.21488 × 0.993 | 0.41738 × 0.977 | 0.981 × 0.991 |
| Thursday, Friday | Without | 0.21022 × 1.002 | 0.40810 × 1.016 | 0.890 × 0.958 |
| | With | 0.21024 × 0.995 | 0.40816 × 1.019 | 0.890 × 0.985 |
| Sunday, Monday | Without | 0.20956 × 1.104 | 0.40792 × 0.865 | 0.873 × 0.986 |
| | With | 0.20924 × 0.984 | 0.40599 × 1.026 | 0.881 × 1.081 |
| | `deep` | 0.20899 × 0.963 | 0.40568 × 1.010 | 0.891 × 1.066 |
| | Embeds the time, without | 0.20967 × 1.106 | 0.40819 × 0.857 | 0.876 × 0.973 |
| | Embeds the time, with | 0.20928 × 0.980 | 0.40630 × 1.026 | 0.873 × 1.039 |
| Tuesday, Wednesday, with a tenth of the non-clicks | Without | 0.21588 × 0.977 | 0.41483 × 1.042 | 0.933 × 0.944 |
| | With | 0.21591 × 1.010 | 0.41474 × 1.016 | 0.941 × 0.977 |
| The same days, three epochs | Without | 0.24041 × 0.965 | 0.45621 × 0.782 | 0.995 × 0.879 |
| | With | 0.24049 × 0.975 | 0.43003 × 1.038 | 0.977 × 0.991 |

On the seven days other than that Monday, the table changed the loss of clicks by at most 0.02%, and that of conversions by -0.11 to +0.01%. The value's deviance moved by -0.9 to +0.9% over all eight, and was better on average. Its worst day is that Monday. The weekend has no planted effect on values, but Saturday's orders were 4% low by chance, and `deep` takes that for a weekend too.

The limit of 0.1% of loss was missed in three places. Three epochs lost 0.2% on their first night's clicks, in a model that had learnt its rows by heart and was 10% worse than one pass. A module that embeds the time lost 0.17% on clicks on its second night, and up to 0.18% on conversions, on data in which hours do not matter. And the value's deviance is noisy, as above. None of these was repeated, so chance may explain them.

Sixteen nights with a planted weekend and evening gave the same ratios, within 0.012, for a module that is blind to the time, one that embeds it, and one that reads a weekend's flag as a number. They lay from 0.974 to 1.015. Without the table, the second was off by up to 51%.

Without its own steps taken out, the test's conversions come out at 0.944 of the night's counted ones, and with that at 1.000.

## Cost

A job without `--event-time` does no more work than before. With it, **the limit of 2% is missed**. The module was small, at about 4 microseconds a row, and had three outputs. Runs alternated on a busy machine.

| Rows | Without, CPU-seconds | With |
| --- | --- | --- |
| 300,000 | 7.4 to 8.4, mean 7.9 | 6.9 to 8.5, mean 8.05 |
| 4 million | 19.5, 20.0, 21.8 | 22.0, 22.4, 22.5 |

That is 2% and 9%. A profile of the larger job shows about 2% for the own steps and 0.5% for counting cells. The module also scores the sample twice, and the probe. Only the counting, and the parsing of the time, grow with the job beyond a million rows.

## A first Monday

A weekday that no job had seen was read as the latest day. So a series that began on a Thursday scored its first Monday like Sunday, although it knew the weekend: 1.42 where weekends are 0.5 higher. That was so for the built-in models too. We first took it for a rare limit. A tester pointed out that most new series, and most modules that take up the table, would meet it once.

Unseen weekdays are now read as the latest seen day of the same kind as the next unseen one. That is Friday for a first Monday, and Sunday for the first Saturday of a series that began on a Sunday, which scored 0.70. Both are now within 6%. The encoding has one such day, so the model's format is as before, and a series that begins on a Monday is not touched.

## Limits

`Scorer.apply(scorer.module, ...)` gives the module's own log odds, without the levels.

## Is `deep`'s first night biased?

The same tester saw `deep`'s conversions at 0.955 of the truth on one first night, where the limit is 4%. A night's *luck* is its counted conversions over those that the planted chances of its clicks expect. No model can do better than follow that.

| First nights | Predicted over planted | The same over the night's luck |
| --- | --- | --- |
| 24 seeds like the tester's: 80,000 rows, about 2,200 conversions, a time, a number and a vector | 0.972 to 1.029, mean 1.005 | Mean 1.001, deviation 0.006 |
| The same, with the ads' table started by `from`, as the tester's was | 0.970 to 1.030, mean 1.003 | Mean 0.999, deviation 0.005 |
| 12 seeds of `generate funnel`: 200,000 rows, about 1,600 conversions | 0.960 to 1.066, mean 1.010 | Mean 1.003, deviation 0.019 |

So there is no bias, to within 0.3% and 1.1% at two standard errors. 2,500 conversions deviate by 1.8% by chance, and 0.955 is 2.5 deviations. That was the worst of the tester's 21 ratios. Its rows were not kept, so their luck could not be counted. A first night needs about 5,000 conversions to stay within 4% at three deviations. Nothing was changed.

## Raw numbers were taken out

The design above says that a module which reads the time needs nothing special. That is wrong for raw numbers. A cell keeps what the module predicted on its own night, and later jobs change what the network makes of that day. The probe follows that only for features that it can swap. A tester's module worked the weekday out from a Unix time, and was [34% off](bugs/weekday-from-a-number-gets-stale-levels.md). Our own test had a weekend's flag as a number, and passed.

Only the chosen option was built. The others were judged on paper.

| Option | Verdict |
| --- | --- |
| Swap in the numbers of probe rows that have the weekday. | Each weekday has about 73 such rows, so their prices and the like would add their chance to its level. Unseen weekdays have none. |
| Follow an anchor for each weekday. | It may work, but it changes the fit of all models, and has the same few rows. |
| Refuse a number once it is seen to differ between days. | That is a guess, and it would stop a series on its first Saturday. |
| Take the table away from all modules. | Modules of embeddings and lists read the same features as `deep`, and would lose levels that are right. |
| **Refuse `--event-time` beside `Numbers` or a `Vector`.** | Chosen. It is known before the first night, and no release has had the option for modules. |

The level sample, the survey and the probe no longer carry raw numbers, so the rows on raw numbers and long rows in the table above no longer hold. A module whose lists leave room for under 64 rows in the probe is refused too.
