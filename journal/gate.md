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

## Slices

A trial of 0.2.0 passed 11 of 23 bad nights. In each the totals were ordinary and one part was not: a device, a site or three hours without
clicks, a bot, shifted positions, wrong weights. `slices` compares each frequent value with its own past.

| Choice | Taken | Not taken, and why |
| --- | --- | --- |
| Where to count | A sample at submission: about 8,000 clicks, from 127 places and at most 32 MiB. The old 1 MB held under 300 clicks of a Criteo-like night, so 3 for a value of 1%. | Exact counts in the workers would cost a lookup for each value on the critical path, and refuse only after the night was paid for. Not built. |
| What to keep | 16 bytes for each value, for eight nights. A report of 14 columns grew from 19 to 30 KB in two nights. | One running mean cannot tell a weekend or an accepted night from a fault. Values' text is not kept, since it may be an address. A refusal reads it again, so a value that is gone has no name. |
| The past | Pooled for the test of chance; any single night that looked like tonight excuses it. | Each night alone lost power in `click-rate`, above. |
| What it replaces | `unseen`'s guesses from names and from how many columns changed; the gate's own sampler and its own idea of an hour column. | No check's name went. `empty`, `hours` and `unseen` need no clicks, so they work on small nights where `slices` is blind, and on the history that 0.2.0 stored. |

What went wrong on the way (seeds 0-15, and the tests):

- A lift in rates could not see a bot that clicks 90% of the time at a site with 20% clicks: 9 of 30 such nights with over 80 clicks passed. Lifts are now in odds.
- Against the other rows alone, both values of a two-valued column seem to move twice as far: 46% to 54% clicks was refused. A slice's own odds must also move by 1.5.
- A campaign with 44 clicks on the first night and 9 on the second, where about 22 were usual, was refused. The test of chance now grants a quarter of the allowed change, in logs.
- "Predicts" was measured in rates too, so `site` did not seem to matter on downsampled nights, and respelt ids passed at 3,370 clicks.
- A position that is gone looks like a campaign that ended. What tells them apart is three steady nights, or that the other values take on each other's rates.

Fresh seeds, with `bench/gate_months.py --nights 14 --fault-nights 1 12`: 200-223, and 300-319 after the rule for positions was widened from 12 values to 32.
These sites also have launches, A/B labels and daily noise in each value. Half write Parquet, half have `--eval`, and a third are weighted.
`slices` refused none of the 616 ordinary nights. `click-rate` refused 2, at a site of 123 clicks a night whose first night was lucky.

| Fault | Refused, of 88 | The largest site that missed it, in clicks a night |
| --- | --: | --: |
| A device with 10% of the rows has no clicks | 70 | 403 |
| A site with 7% has none | 66 | 612 |
| A site with 1% has none | 24 | 2,518; and 7,271 and 9,706, once each |
| Three hours have none | 63 | 429; and 1,620, once |
| A bot with 10% of the rows never clicks | 73 | 244 |
| A bot with 2.5% mostly clicks | 85 | 176 |
| Positions shifted by one | 69 | 1,620 |

At 700,000 rows a night, where the sample is a part, none of 32 ordinary nights was refused, and the five of these faults that we tried were each caught at 4 sites of 4 (seeds 400-403).
On the fourth night of one site with 200,000 rows, a device that lost 40% of its clicks was refused, and a bot with 2.2% of the rows, but not one with 1.5%.

Weights of 8 for 10 were caught in 24 of 31 of those nights, with misses at the largest sites too. A weekend's lower rate can cancel them, and the night then looks like
a weekday with another sampling. So a night is now also refused if the old weights would give it the rate of any recent night: 23 of 24 on fresh seeds
(501, 504 ... 522, at 60,000 rows). The price, not measured, is that a true change of sampling by about a weekend's factor needs `--accept slices` once.

Respelt ids passed on 14 of 48 nights, at up to 1,620 clicks: on a second night `unseen` must first see the column predict. Two shuffled columns passed on 33 of 48.

Real data is scarce. Cut into nights, in order, the public samples gave no refusal in 3 later nights each of Criteo, Avazu and a9a, and one in 9 of MovieLens:
a user with 24% of the rows, whose mean rating fell from 4.08 to 2.55. On real months the factors may prove too tight.

The sample adds under a second of CPU to a submission, on a loaded machine with the full 32 MiB. It has not been timed on a quiet one, or on the full night.

### The limit of few clicks

The test of chance divided a one-sample deviance by a variance factor, which for a slice without clicks asks for 39% more of them than the likelihood ratio of the two samples does. It now uses that ratio.
The threshold also falls with a slice's share, from 25 at 2% to 22 at 10%, since a column has room for few large slices.

On the same seeds, a device without clicks is now refused 75 times of 88, for 70, and the largest site that missed it has 264 clicks a night, for 403. `slices` still refused none of the 616 ordinary nights.
Ten of the 13 misses are at sites of up to 123 clicks, where the device should have had about 12. A test that refused those would, over some 200 slices a night, also refuse ordinary nights.

We ran seeds 200-223 again and counted the clicks that the device had lost. The five misses of 48 lost 7, 8, 10, 25 and 30. Every night that lost more was refused.
The last two were second nights, whose past is one night: in one the device had had only 13 clicks, and the other was weighted, with 53 rows of the device. Even an exact test of 13 clicks against none
errs once in 8,000 slices, before a day's own change is granted. So the cause is the count of clicks, and the rule was left alone.

The items of lists were not slices, so a night in which some tags had lost their clicks was published, at a calibration of 0.69. They are now tallied as `libsvm` features are, once for each row.
Of 28 other bad nights of 40,000 rows, these still pass: times shifted by eight hours, rounded prices, and no clicks for one device in one position.

With a column of lists, 2 of 240 ordinary nights were refused (seeds 600-623), both for another column: an app's version that had filled it, and now had a successor.
Its past lift was measured against no rows at all, and so seemed huge. The other rows now get one click's worth of the night's mean.

Three ordinary changes were refused on every later night, in columns without effect: an A/B label that ended, a version number that passed the last bucket, and a rate of exchange that moved with the hour.
`empty` now spares a column of up to 12 values if enough clicks show that it does not predict. A label with 100 values still needs about 3,000 sampled clicks before its change passes.

A sample of training rows that was unlike its night used to be judged by a rule of its own, which caught a bias that sorted labels had thrown off.
The [level](level.md) is now set from the counted clicks, so that rule could no longer fire, and is gone.

### Lists and numbers

`unseen` saw only a list's length. It now profiles each list's items as it does a category's values.

A tripled price keeps over half of its rows in known ranges, so no value is gone. It was refused only if one range's rate had moved far, or the lowest had emptied.
`slices` now also refuses a number that predicts if a third of the rows have changed range, and the mean label has made under half of the move that the new mix foretells. That is the test for shifted positions.

We gave the bench's sites a list that predicts, a list of daily ids, and a price with a random effect whose level moves with days, weekends and sales. The clicks follow that level. Seeds 800-831:

| Refused | Before | After |
| --- | --: | --: |
| Respelt items, on the second night | 2 of 32 | 60 of 64, with the sixth night. Misses have under 40 clicks. |
| A tripled price, on the second night | 11 of 32 | 12 of 32. Misses have under 400 clicks, or a price of little effect. |
| The same on 40,000 rows whose only other signal is a site | 6 of 12 | 12 of 12 |

One sixth night with a strong price was missed too. Of 288 ordinary nights 2 were refused, as they were before. None of 144 was at the bench's own sites (200-215), where changed units and shifted positions are caught as before.

A limit of a quarter of the rows refused 2 of 216 ordinary nights at sites whose clicks do *not* follow the price's level (700-723), so it is a third. On 216 more of those (900-923) the new rules refused none;
one site was refused from its fifth night on for its `build` label, as it was before. In principle such a night cannot be told from a change of unit: a large true move that meets an opposite move of the click rate needs `--accept slices`.

**A number that fills up** on its second night was refused in 7 of 12 trials, for three causes. Its rare ranges' shares had been rounded to 0, so they seemed gone. A column of zeros that spread out passed for a new unit.
And its new ranges passed for bots, beside a past without any range; a night in which one value has 95% of a number's rows is now no past for it. One trial is still refused, by `unseen`: the column had predicted, and its 0 is gone.

## False refusals that remain

Each of these sound inputs is, row for row and name for name, also a bad one that the gate refuses. No rule can pass only the first.

| Sound | Bad | Needs |
| --- | --- | --- |
| A day after a week of history, with dates or without | A weekly series' second job, of which only the first day arrived | `--accept volume` once |
| A quiet hour on an hourly series' first day | An hour that lost three quarters of its rows | `--accept volume`, and again once 14 jobs have followed |
| Ids that last a day, at the first midnight | Ids that were respelt | `--accept unseen:COLUMN` |

[Guessing the period from dates](bugs/late-export-loosens-volume.md) passed the bad ones. Only the user could say what a job covers. [`--data` now does, where it names an hour](bugs/busiest-hour-refused-as-too-small.md).
A date column alone was not refused at midnight in any form that we tried: constant, with late rows, as a number, or within a batch's name.

**Columns that say the same.** With 2,000 of them and 8,000 rows, the loss during training was 0.63 to 2.36 of a constant's from run to run, and 0.72 to 0.93 at staleness 0. At a rate of 0.002 or less it is 0.56.
The default rate falls with the root of the width, which suits independent columns. The final model is up to 6% worse for it, but the gate compares the loss during training: a lucky first night and an unlucky second give `worse`, or `no-signal` above 1.
Columns on the wrong rows give the same figures, so the cure lies in the rate, and has not been tried.

**Wide nights and roll-outs.** Fixes for [2,000 columns](bugs/wide-night-refused-by-slices.md) and for [a column that fills up](bugs/filled-column-refused.md) let bad nights pass, and were undone.

**A campaign's own day.** `slices` refuses 2 of the bench's 240 ordinary nights with `--seeds 0 20 --nights 12`. One campaign went from 12.6% clicks to 20.8%, and another from 23.8% to 10.4% (`tests/bugs/gate/campaigns-own-day-refused.py`).
The bench moves each campaign's log odds by a deviation of 0.15 a day, and a large move now and then meets an unlucky count. A device that loses half its clicks looks the same, so the limits were left alone.

**A column that changes every weekend.** A model acting as an independent tester found that `empty` and `unseen` refuse it every week, though the week before was accepted (`tests/bugs/gate/weekend-column-refused-every-week.py`).
The record holds only the last night's profile of each column. Keeping the profiles from before and after an accepted change for 14 nights, and letting either excuse tonight, would cure that.
It was not built: one accepted outage would then excuse the same outage on any day for two weeks, and each further one would renew that. Tying the excuse to the weekday needs dates, which a series may lack. The user now [names the column](#one-column-at-a-time).

**A number that drifts out of its buckets** is no refusal, but a miss, and the same tester found it ([since fixed](bugs/drifting-number-outruns-its-buckets.md)). Cuts are chosen once, in the powers of two that the first night filled, so a later power of two is one bucket.
In 80 nights with two drifting numbers, the loss above the truth rose from 1.3% to 3.0%, against 1.1% for a retraining on the last ten. A bucket's feature counts the cuts below it, so new cuts would change the meaning of stored weights and the hashes by which old nights are recognized.
That needs a new model format, and was not built. A note when one bucket holds most rows would mend nothing, and was not added either.
Leaving the column out for a night, so that it gets new cuts, ended in a refusal by `worse` when we tried it, so the manual advises a retraining.

## The published rates

[The manual's table](../docs/reference/limits.md#the-gate) is of seeds 1000-1039, on which no threshold was set. The first 20 had only one site above 2,000 clicks and no false refusal, so we ran the next 20 too, and report all. Both false refusals were a campaign's own day.

| Fault | Missed, of 40 |
| --- | --: |
| A site with 1% of the rows has no clicks; with 7% | 34; 23 |
| Two columns shuffled | 31 |
| One hour has no clicks; three hours | 22; 20 |
| A device loses two clicks in three; all | 16; 15 |
| Positions shifted | 14 |
| A bot never clicks; mostly clicks | 13; 2 |
| Labels shuffled; a row late | 11 each |
| Half the other rows lost; half the clicks | 9; 8 |
| Weights of 8 for 10 | 1, of 13 |
| The other 14 faults | 0 |

The share of all bad nights that is missed says as much about this list of faults as about the gate.

## One column at a time

Each excuse that was added against a false refusal let a bad night pass, since the two are the same rows. The gate is therefore frozen, and the user supplies what it cannot know: `--accept CHECK:COLUMN`.
Plain `--accept empty` could not stay in a job file, as it blinds the check to every column.

| Question | Taken | Not taken, and why |
| --- | --- | --- |
| Where to lift | The check runs, and its objection is filed under `gate.accepted`. | Skipping the column would hide from the report that it changed. |
| What a column covers | Every feature that it gives, its list's items, and its crosses. | Only the named feature: a refusal for `at` would come back for its cross, which the user never saw in the input. |
| `slices` names three slices | Lifted columns are ranked apart. | Filtering the three afterwards would let a lifted column push a real fault into "and 1 more". |
| `leak` compares with the parent's best column | A lifted column does not count as that. | Otherwise one accepted leak would raise the bar for all other columns. |
| `--accept volume` on the command line | It adds to the file's entries with columns. | Replacing them, as for other options, would answer one refusal with another. Entries without a column are replaced as before. |
| A name that no column has | A warning. A misspelt name lifts nothing, so it is safe. | An error would stop a series on each night that lacks the column. |

## Cost of the comparison

On 4M rows with 100M weights and 4 workers, on a loaded machine, the comparison first took 666,000 rows and added 2.4
to 3.3 s. Its standard error was 0.01% of the loss, a tenth of the strictest margin. With 166,000 rows it adds 1.2 to
2.2 s of user CPU, and -0.4 to 0.5 s of wall time over three pairs of runs. A whole refusal before training takes 0.26 s.
It has not been timed on the full night.

A full night's previous model fits no worker, and loading it on the servers would double their memory. So workers
extract the weights that the compared rows use while the job trains (`src/train/baseline.h`).

Exact clicks ride behind each step's sections and are added up in the ledger. A wider `StepSummary` would have
been simpler, but the first release's logs hold that struct as it is.

## The rule for slices, in full

A slice is a value that has at least 0.5% of the rows, a range of a number, an hour or a libsvm feature. If no column follows the input's order,
24 equal stretches of it stand in for hours. Each is compared with the last eight nights, and refused if:

- Its odds of a click, or its mean rating, have moved, both by itself and against the other rows. The factor allowed is 1.8 for a quarter of the rows, and 3.8 for 1%.
- It is new, has 2% of the rows, and clicks five times more or less than any value of its column did, as a bot does. A value's past that could be chance [counts for less](bugs/bot-passes-among-small-sites.md).
- It is gone from a column of a few steady values that predicts the label, as when positions shift by one.

`slices` also refuses a change in the weight of other rows against clicks, unless the click rate shows that the sampling changed with it.

## The finer rules

The manual states the rules that a user needs. These complete them.

- A loss has diverged, and `constant` objects, if its mean over training is twice (ratings: 2.25 times) that of the first step, of a custom worker's parent, of a coin's toss, and of an error of half the ratings' range. A custom job without scores is also judged by [its final check](final-check.md).
- The gate's `lost-clicks` weighs the clicks on damaged lines by their trials and weights. A line with too many or too few fields counts one click at most, since its weight cannot be known.

A weighted row counts for as much as it tells about the label, whatever its weight.

The report's `gate.accepted` leaves out the values that the objections quoted.

A job without `--init` may only be an experiment that reuses a folder. The model in `--out` counts as its parent only if the job looks like that model's next night, for example because it has the same columns and values, and about as many rows.

Typical causes of each objection against the parent:

| Check | Cause |
| --- | --- |
| `volume` | An export that died early |
| `hours` | A partition that was not delivered |
| `click-rate` | A failed join with the log of clicks |
| `ratings` | A change from 5 stars to 10 |
| `repeats` | A writer that retried |
| `columns` | A change of schema |
| `empty` | A failed lookup |
| `unseen` | Ids with a new salt, or cents for dollars |
| `leak` | A column that is filled in after the click |
| `no-signal` | Labels that are on the wrong rows |
| `worse` | Ratings that are on the wrong rows |
| `cold-start` | A forgotten option |

`click-rate` has a limit of 1.5. The limit falls towards 1.3 if the series' own nights differ, so that a low weekend cannot hide a bad weekday.

`leak` also judges a first night. It refuses a column that has one value in all rows without a click, and other values in some rows with one, as `conversion` has. If the job's only label is a click, a column of under six values passes if it marks every click.

A model may know its training rows by heart, so its calibration on them can mislead. If the `--eval` rows have about 100 clicks or more, `calibration` therefore judges only those.

Several epochs over a *thinned* night, whose `--weight` shows that unclicked rows were dropped, can leave a model with a wrong click rate on new rows. So `calibration` is stricter with such a job:

- With enough `--eval` rows, it refuses predictions that miss both their click rate and the night's by a factor of 1.15.
- Without them, it refuses a model that has learnt its rows by heart: one that is off by a factor of 2 on them, or an `fm` that has under half of a constant's loss there or has trained over 4 epochs. Give `--eval`, or fewer epochs. One `--accept calibration` covers the series.

Workers score the previous model on the held-out rows. If there are over about a million, they score an even sample.

`worse` adjusts each model's overall odds because a sound Friday model may expect too many clicks on Saturday's rows.

A custom worker's final check may have twice the job's mean loss. If that mean is negative, the loss may rise by the mean's size, by what training has gained, or by 1, whichever is most.

In short, `slices` refuses these cases:

- A slice's click rate or mean rating has moved far, as when the app's clicks are no longer logged.
- A large new slice, such as a bot, clicks unlike any other.
- A column of eight values or more has stopped predicting.
- A steady slice has gone.
- A number has moved, but its labels have not, as with prices in another currency.
- The rows' weights have changed, but the sampling has not.

In the run behind [the published rates](../docs/reference/limits.md#the-gate), the gate never missed lost hours, doubled rows, leaked labels, a changed unit, or columns that were empty, renamed or swapped. Most of its misses were clicks that were lost in one site, one device or one hour.
