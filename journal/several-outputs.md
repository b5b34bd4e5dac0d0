# Several outputs, and amounts

## The problem

A bid needs a click's chance, a conversion's chance and its value. `deep` took one label of clicks. A PyTorch module could have more, but only the first was scored or judged. A label of amounts was refused, or read as a rate with its large values skipped.

The network was the easy part. The level table, the gate and the held-out sums are about 4,000 lines, and all of them assume a click: a label from 0 to 1, a margin in log odds, and binomial chance.

## Every output is a rate

| Option | Verdict |
| --- | --- |
| A link function in the table, the filter, the histogram and each check | Not built. It touches every formula of the calibration, and each needs its own constants for each loss. |
| A plain shift of the bias for amounts, beside the table | Not built. That is a second calibration, without weekdays. |
| An exponential link, which the table treats as the limit of a rare click | Not built. It is only approximate, has no place for `squared`, and can overflow. |
| **An amount is its place in a range, and the margin is that rate's log odds** | Chosen. |

With the last, a prediction is `lowest + (highest - lowest) × sigmoid(margin)` for every loss. The calibration runs on a *view* of the job that has one output, and none of its formulas changed. Three things follow from the range and from the first night's mean and deviation:

- **Trials.** A row of amounts counts as `r(1 - r) / variance` trials, where `r` is the mean rate. That is a quasi-likelihood. It makes the table's and the gate's binomial chance right for amounts.
- **The slope** is `trials × (predicted - rate)`, and under `gamma` also times the mean over the prediction. It is a likelihood's, so outputs share the embeddings by what they tell. No output needs a weight, and cents train as dollars do.
- **The gain** scales the network's unit, so that amounts which vary little still need outputs of about 1.

The end of the range is also the rule for an absurd amount. It lies at 1% of the first night's total, but from 10 to 100 times beyond the 99th percentile. Slopes are clipped at 20, and the level makes up for that, since it comes from the exact sums.

The price: for amounts above 0, `squared` and `poisson` differ in their range and their score, but not in the form of their slope. A series cannot follow a change of unit, and such a night is refused. The gate's messages give an amount's loss as that of its rate.

## No linear weights for further outputs

A linear weight for each output would add 12% to the bytes of an embedding row with three outputs, and those bytes bind a large job. The further outputs match the sequential reference without it, so it was not built.

## A wrong guess: a row's own update does not cancel

The level sample consists of trained rows. For clicks without weights, what a row has taught its own embeddings cancels between clicks and other rows, so `deep` ignored it. We hoped that a conditional output could too.

It cannot. Its sample has only clicks, and each click has raised its own embeddings, which raises its predicted conversion too. The level then comes out too low:

| | Conversions predicted over planted | Their log loss |
| --- | --- | --- |
| Rows scored as trained | 0.956, 0.955 | 0.40252, 0.40251 |
| Each row's own update taken out, as for jobs with weights | 1.010, 1.009 | 0.40231, 0.40227 |

A module has no level sample, and so no level of its own for any output.

## Quality

`bench/several_outputs.py`: 4 million rows of `generate funnel`, defaults, two workers, and two runs on each of two planted models. Losses are expectations under the planted truth. After each comes the predicted total over the planted one. Nothing was tuned on the second model.

| Model | Run | Clicks | Conversions | Value, gamma deviance |
| --- | --- | --- | --- | --- |
| 1 | Sequential PyTorch, shared | 0.20761, 0.20752 × 1.013 | 0.40252, 0.40306 × 0.987 | 0.8439, 0.8445 × 1.021 |
| 1 | Nightjar, shared | 0.20759, 0.20760 × 0.998 | 0.40231, 0.40227 × 1.010 | 0.8499, 0.8513 × 1.016 |
| 1 | Nightjar, a model for each | 0.20765, 0.20766 × 1.001 | 0.40673, 0.40685 × 1.005 | 0.8500, 0.8496 × 1.020 |
| 2 | Sequential PyTorch, shared | 0.17525, 0.17524 × 1.015 | 0.37495, 0.37523 × 1.017 | 0.8506, 0.8487 × 0.994 |
| 2 | Nightjar, shared | 0.17523, 0.17522 × 0.996 | 0.37485, 0.37487 × 1.002 | 0.8572, 0.8564 × 1.003 |
| 2 | Nightjar, a model for each | 0.17524, 0.17521 × 0.996 | 0.37962, 0.37962 × 1.001 | 0.8556, 0.8540 × 0.995 |

The limits were 0.2% for clicks, 0.3% for conversions, 5% for values and 4% for calibration. Sharing gains 1.1% and 1.3% on conversions, and nothing on values. Values are 0.8% behind the reference, and 0.81 of their deviance is noise that no model can remove. The reference has the rates of the one for clicks, and was not tuned for this data.

After the guide's week of a million rows a night, the next Monday, Saturday and Sunday were predicted within 1.6% for each output. Weekends have 15% more clicks, and 9% fewer of those convert.

## Cost

The rows of `generate ads`, with a conversion and a value added, on three cores of a busy machine. The runs alternated. The job with one output ignores the two further columns.

| Rows | One output, CPU-seconds | Three outputs | More |
| --- | --- | --- | --- |
| 3 million | 16.8, 19.3, 16.8, 17.0 | 20.3, 20.0, 21.1, 19.9 | 16% |
| 9.75 million | 42.1, 40.3 | 46.8, 48.0 | 15%, and 18% in wall time |

The limit was 15%, so this is at it or just over, and wants measuring again on a quiet machine. The losses themselves take 0.2%, and the two further units 1%. The largest part is the level sample, whose rows now keep their slopes and have their own updates taken out. Its size does not grow with the job. Finding the slopes of folded columns took 7% of the smaller job until that loop was vectorized, and 1.6% after. Much of the rest did not stand out from the profile's noise.

We measured again at 1517bfd9, with `generate funnel --seed 77` on 32 cores that ran nothing else, in four alternating runs. The host took some time from the last three pairs.

| Rows | One output, CPU-seconds | Three outputs | More, by the medians | Seconds: one; three |
| --- | --- | --- | --: | --- |
| 4 million | 16.2, 17.9, 18.1, 20.4 | 18.6, 22.5, 21.7, 22.5 | 23% | 3.4 to 4.3; 3.8 to 4.8 |
| 40 million | 126, 148, 139, 141 | 134, 146, 158, 157 | 8% | 8.0 to 11.8; 8.2 to 11.7 |

So the larger job is within the limit in processor time, and **the small one misses it,** by about 4 CPU-seconds in all. The wall times are too noisy to tell.

Measured again at f260537d, on 10 million rows, one output took 45.7, 41.8 and 40.4 CPU-seconds, and three took 44.7, 46.0 and 46.0. That is 7% more by the means, and 14% between the best run of one output and the worst of three. The machine was busy again, and it has no counters of instructions or cycles.

A job with one output lists none, and takes the same kernels as before. Its added work is one copy of each pass's slopes, and a few loops of length one or zero.

## Labels that have not arrived

The ledgers count each output's rows and sums with the step, so the gate judges exact totals: all labels equal, a mean that has moved, or far fewer rows that teach it. The level table has the same counts by the hour. So a fall to a third in the last hours is refused without any earlier night.

No check can see a share that is missing from every hour of every night. That log is the same as one of a lower rate.

## A column that gives the label away

`leak` compared a column with the parent's best, so a first night passed. Now a first night is refused if a column has one value in all rows without a click, and others in at least 20 clicks.

A column of few values that marks *every* click passes in a job with one label of clicks. Small made-up logs look like that, and so does a label that is a function of one column.

## The finer rules

The manual states the rules that a user needs. These complete them.

More than a few labels that do not suit their loss refuse a job. So does one `1.534` that may mean 1534, as it may beside `987` or `12,50`.

The larger a series' first night, the further out the range of an amount ends.

A night is refused for a placeholder if one amount repeats in the sample, makes up over 5% of the sum, and is far above the others. How far that must be depends on the amounts just below it:

| The amounts just below it | It must be at least | Example |
| --- | --- | --- |
| Mostly differ, as the totals of baskets do | Twice the 99th percentile of the smaller amounts | 999 among orders of up to 200 |
| Repeat too, as the prices of a list do | 20 times that percentile | 9999 among 4.99 and 99.99 |

`--accept calibration` says that such an amount is real. The series remembers the amount, and from then on takes any price within a factor of 1.5 of it.

In a shop where most orders have one of a few prices, a wide gap is usual, as between a trial for 0.99 and a plan for 59.99. There the high amount gets one warning, and counts as a price. It is still refused if it is 200 times the others, or if it is 999, 9999 or a longer row of nines.

Nightjar cannot detect these placeholders, and learns them as real amounts:

- One that lies among the real amounts, such as 99 or 0. Under `squared`, that includes -1.
- One that lies inside a heavy tail. For example, 9999 in 20 rows passes if 20 different amounts are above half of 9999.

[The gate](../docs/reference/gate.md) checks each output. It refuses a night whose labels have plainly not arrived:

| Check | Refuses a night in which |
| --- | --- |
| `one-class` | No row teaches an output, or all of its labels are equal. |
| `click-rate` | An output's mean differs from that of every recent night by a factor of 1.3 to 1.5 or more. Under `squared`, it must differ by half a deviation. The check also refuses a night in which the share of rows that teach an output has halved. |
| `click-rate`, even on a first night | A `logistic` label other than the first is under a third as frequent in the job's last hours as in its earlier ones. This check needs rows that have a time, and for a PyTorch module `--event-time`. |
| `constant`, `calibration`, `worse` | An output's scores fail [those checks](../docs/reference/gate.md#against-plain-sense), which apply to each output as they do to clicks. |
| `leak` | On a first night, a feature is set only in rows with a click, as a conversion's time is. |

The export to ONNX refuses a further label that has the name of one of its inputs, such as `keys`.

If the first label is an amount, the `loss` in the job's progress and in the gate's messages is not its deviance. That loss is computed on the amount's position in its range, so only its changes mean anything.
