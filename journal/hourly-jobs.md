# The loss of hourly jobs

24 hourly warm starts should end within 0.2% of one daily job's held-out loss. With the rates of a night they ended 0.32% above it.

The figures are from `bench/hourly.py`, or the same jobs by hand, on three shared cores: a first day, and then a second one at once or by the hour. One run each. Three daily jobs on A differed by 0.02%.
A is seed 31 with 2.4 million rows a day, and B is seed 32 with 4.8 million. The defaults were chosen on both.

## Why a short job loses

A job's rates fall towards its end, which averages the chance of its last clicks away. The embeddings fade over 8,000 clicks, and the network over the whole job. An hour of A has 3,000 clicks in all.

| The second day of A, as jobs of these hours | 24 | 20, 4 | 23, 1 | 20, and 4 × 1 | 24 × 1 |
| --- | --: | --: | --: | --: | --: |
| Above the daily job, with the best rate of the network that we tried | | 0.07% | 0.11% | 0.16% | 0.24% |

## What was tried

Rates are shares of a cold job's.

| Network | Embeddings | Besides | A | B |
| --: | --: | --- | --: | --: |
| 0.58 | 1 | As before | +0.32% | |
| 0.18 | 1 | | +0.24% | |
| 0.08 | 1 | | +0.27% | |
| 0.18 | 1 | They fade over the whole hour | +0.26% | |
| 0.18 | 1 | The daily job's `--min-count` | +0.26% | |
| 0.3 | 1 | Steps three times as large | +0.25% | |
| 0.18 | 0.3 | | +0.17% | |
| 0.18 | 0.3 | A quarter of the warm-up | +0.18% | |
| 0.18 | 0.18 | Beta 0.5, in place of 1.3 | +0.25% | |
| 0.32 | 0.3 | | +0.13% | |
| 0.47 | 0.3 | | +0.17% | |
| 0.38 | 0.43 | | | +0.32% |
| 0.38 | 0.65 | Beta 2 | | +0.33% |
| 0.25 | 0.43 | | | +0.22% |
| 0.25 | 0.43 | Beta 0.8 | | +0.20% |
| 0.16 | 0.43 | Beta 0.8 | | +0.15% |
| **0.17** | **0.43 on A, 0.61 on B** | **The defaults now** | **+0.13%** | **+0.15%** |

Seed 33 with 4.8 million rows, which nothing was tuned to, gave **+0.05%**.
All of that was before embeddings were damped for the rows in flight. With that, at d5dd5548, A gave +0.17% and B +0.15%.

**Wrong guess.** We expected the network's rate to be all of it, and spent five runs there. What showed the other cause was a warm job of 500 rows, with the network held nearly still, that moved the predicted clicks by 1%.
A longer fade did not help, since it also slows the new campaigns' ids. A lower *rate* does not: a step is the gradient over `beta + sqrt(sum) / rate`, and a new id's sum is still small.

## The first rules

- The network's rate is the root of the job's share of the series' rows, as before, but now down to 1/6 and not 0.58.
- The embeddings' rate falls with the root of the job's clicks below 16,000, unless the job is a sixth of its series or more.

Both also reached small or late nights. Ten nights of 300,000 rows with 6% clicks were 0.02% better than before at the seventh, and 0.09% at the tenth.

## Like nights must keep their rates

**Those rules were wrong for nights.** The generator's effects do not drift, so it hid their price. In `test_weekdays.py`, the gate refused the eleventh night, a Sunday, whose training loss was 1.0005 of a constant's.
The [damping of late gradients](late-gradients.md) was the other suspect. With it still on and the earlier rates back, that night gave 0.9941.

A job's share of all rows cannot tell an hour after a day from the 25th of like nights. Its length can. A series now keeps the sum of its jobs' squared rows. Over its rows, that is the *usual job*: the one that its average row was in.
With u as the job's rows over the usual job's, at most 1:

- The network's rate is at least the root of u / 3.
- The embeddings' rate is at least the root of u.

Like nights so have the rates from before 206ec4eb, however many they are, and the benchmark's hours keep the low ones. Seed 57 with 4.8 million rows, which nothing was tuned to, gave **+0.13%**.

We then trained 30 nights of 20,000 rows with 20 sites, and from the 31st on raised the log odds of half of the sites by 0.6. These are the 31st model's loss above the true chances', and its predicted over true clicks. One run each.

| | A build from before 206ec4eb and the damping | The first rules | Now |
| --- | --: | --: | --: |
| Like nights | +0.78%, 0.952 | +1.18%, 0.912 | +0.78%, 0.954 |
| The first job is a history as long as 30 nights | +0.91%, 0.961 | | +1.30%, 0.908 |

**The second row is a price that remains.** By their rows, nights after a month are like hours after a day. The usual job shrinks as short ones add up, so their rates come back, but slowly: the network's is 0.22 after 120 such nights and 0.33 after a year.
We did not take the longest job for the usual one, since the rates would then stay low for ever.

## Not known

Days of more than 4.8 million rows were not run, nor more than one day of hours. After one daily job, the network's rate is back at 0.28 in a week of hours and at 0.43 in a month, so the gap may grow towards 0.32% again.
A full rate for the last layer alone might let short jobs follow the level too. It was not tried.
Publishing an average of the last hours' weights should remove more of the gap. It needs a second copy of each weight, and was not built.

The gate refuses the first hour after a daily job for its `volume`, since it looks like a day that has lost most of its rows. It passed every later hour.
