# The gate's thresholds

The first release published nights with no clicks, an hour of rows or a leaked label, with exit code 0.
A gate that refuses weekends would be switched off, so each threshold was set against both errors.

`bench/gate_months.py` trains months of a made-up site (`tests/cluster/nights.py`). Each seed picks 1,000 to
100,000 rows a night, a click rate of 1 to 25%, weekends with 0.5 to 1.3 times the rows and 0.8 to 1.25 times
the rate, growth of up to 3% a day, and 2 to 20% of campaigns replaced daily. The next day's rows are held out.
No real month of logs was at hand.

## False refusals, in the order in which we found them

| Seeds | Refused | Cause | Change |
| --- | --: | --- | --- |
| 1 | The second night | Before a weekend, the new model was 2% worse by five standard errors, and off by 1.51 | Compare again after fitting each model's odds by up to 1.5. Calibration's limit went from 1.5 to 1.75. |
| 0-11 | 69 of 180 | An app's release took over, and looked like a failed join. Daily user ids seemed to predict the label. | A collapsed column must have had five values. Judging an id needs 100 clicks. |
| 0-19 (b54edc8) | 9 of 600 | With under 600 clicks a night, the model's own calibration wanders twofold | Limits widen with fewer training clicks (35138f4). |
| 20-39 | 31 of 600 | 29 were one site's user ids again: rare clicks give small groups a long tail | The chance term counts that (e5c606a). |
| 30-59 | 2 of 900 | Both models predicted over twice the clicks, and were 3% worse than their parents | None: the nights were ordinary, but the models were bad. |
| 60-69, without `--init` | 0 of 300 | | |

A false refusal can repeat every night, since the parent stays. That is why the counts above are so large.

The plain paired test, with three standard errors, found 12 of 580 ordinary nights worse, whether the margin
was 0, 0.1% or 0.5%. With the odds fitted it found 1. So the default fits them, and `--no-worse` does not.
At sites with over 1,000 clicks a night, calibration ran from 0.59 to 1.59 over 330 nights.
After the changes in `closing-sample.md` it ran from 0.82 to 1.39 over 42 nights of seeds 70-77, weekends included, and none of 112 nights was refused.

## Bad nights

Seeds 30-59 at e5c606a, on the second and the thirteenth night. The held-out rows had the fault too.

| Fault | Refused, of 60 | Missed |
| --- | --: | --- |
| No clicks; labels inverted; two columns empty; a failed join; a renamed column; a leak in a new or an old column | 60 each | |
| Half the clicks lost | 48 | At up to 209 clicks a night, and once at 1,453 |
| Half the other rows lost | 51 | At up to 209 clicks |
| One hour of 24 | 42 | At small sites, of up to 707 clicks; a series of under 5,000 rows is exempt |
| Two columns swapped; ids respelled | 41; 35 | At up to 1,453; 5,520 clicks |
| Labels shuffled | 26 | At up to 2,161 clicks |

On a second night nothing shows yet whether a column's values always change, so `unseen` needs the column to
predict the label. After this run we halved the effect that it asks for (5359f6a), and did not count the misses
again. None of 60 ordinary second nights was refused with it.

We had expected `worse` to catch shuffled labels, but one bad night hardly dents a warm model: it caught 3 of 24.
`no-signal` looks at the loss during training instead.

## Why those were missed

The runs below are of seeds 100-129, for 14 nights. No threshold was set on them. None of the 420 ordinary nights was refused.

| Fault | Refused, of 60 | Missed |
| --- | --: | --- |
| One hour of 24; the morning lost; rows doubled; a unit changed; two columns swapped | 60 each | |
| Half the clicks lost | 56 | At 23 to 35 clicks a night |
| Labels a row late | 40 | At up to 613 |
| Two columns shuffled | 19 | At up to 4,618 |

**Hours.** A total cannot tell half a day from a weekend, and small series were exempt from `volume`. `hours` looks at
which hours there are. Counting them in the workers would be exact, but would widen every step; names are exact already,
and 32 evenly spaced places miss only quiet hours. Archives are entered at the plan's restart points, so every check now sees all through them.
Names first took any 24 numbered files for hours, so 24 parts followed by 16 were refused in 12 of 14 naming styles. Numbers after a word such as `part`
now count only if the sizes differ by a quarter, as a day's traffic does. Bare numbers still count.

**Clicks.** More history made the gate weaker: a night passed if it was near any of 14, and the unluckiest of those was near half.
We drew the counts alone for 20,000 of the bench's sites, with a copy of the rule in NumPy:

| Rule | False refusals in 1,000 nights | Caught on night 2 | On night 13 |
| --- | --: | --: | --: |
| Each night alone, 5 standard errors | 0.02 | 75% | 65% |
| Each alone, 3.5 | 0.11 | 86% | 76% |
| Like nights pooled, 4 | 0.22 | 82% | 90% |
| Pooled, 3.5 for a fall and 4 for a rise (chosen) | 0.40 | 86% | 93% |
| Pooled, 3 | 1.19 | 89% | 95% |

| Clicks a night | Under 50 | To 100 | To 200 | To 500 | More |
| --- | --: | --: | --: | --: | --: |
| Caught on night 2 | 13% | 52% | 86% | 98% | 99.4% |
| On night 13 | 34% | 84% | 98% | 99.6% | 100% |

No rule does much better. Suppose that the true rate were known and never moved. The most powerful test of a Poisson count,
at 0.3 false refusals in 1,000, then catches 14% at 20 clicks, 53% at 40, 83% at 60 and 99% at 100.
The misses at large sites are first weekends whose rate is a quarter higher, so that half of it looks like a low weekend.
A factor of 1.4 caught those too, and doubled the false refusals. We did not build a test of the parent's calibration: its predicted clicks
correct for the mix of traffic, but the noise is in the count itself.

**Signal.** A first night's loss hides its signal, as it begins with nothing, so most second nights with shuffled labels passed.
Its sample's columns now stand in for it. Without held-out rows the two models cannot be compared fairly, since only one has seen the rows.
But the loss during training is the parent's, kept up to date, on unseen rows. With two columns shuffled, its gain fell from 6.4% to 2.1% on 200,000 rows.

## Cost

On 4M rows with 100M weights and 4 workers, on a loaded machine, the comparison first took 666,000 rows and added 2.4
to 3.3 s. Its standard error was 0.01% of the loss, a tenth of the strictest margin. With 166,000 rows it adds 1.2 to
2.2 s of user CPU, and -0.4 to 0.5 s of wall time over three pairs of runs. A whole refusal before training takes 0.26 s.
It has not been timed on the full night.

A full night's previous model fits no worker, and loading it on the servers would double their memory. So workers
extract the weights that the compared rows use while the job trains (`src/train/baseline.h`).

Exact clicks ride behind each step's sections and are added up in the ledger. A wider `StepSummary` would have
been simpler, but the first release's logs hold that struct as it is.
