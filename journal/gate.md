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

## Cost

On 4M rows with 100M weights and 4 workers, on a loaded machine, the comparison first took 666,000 rows and added 2.4
to 3.3 s. Its standard error was 0.01% of the loss, a tenth of the strictest margin. With 166,000 rows it adds 1.2 to
2.2 s of user CPU, and -0.4 to 0.5 s of wall time over three pairs of runs. A whole refusal before training takes 0.26 s.
It has not been timed on the full night.

A full night's previous model fits no worker, and loading it on the servers would double their memory. So workers
extract the weights that the compared rows use while the job trains (`src/train/baseline.h`).

Exact clicks ride behind each step's sections and are added up in the ledger. A wider `StepSummary` would have
been simpler, but the first release's logs hold that struct as it is.
