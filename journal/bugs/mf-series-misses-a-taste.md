# Now and then a series of `mf` missed one taste

**Found by** `tests/bugs/learning/mf-nights-worse-than-one-job.py`. In 3 of 30 series on a busy machine, ten nights ended at an RMSE of 0.5356 or 0.5357, which is 3.7% above one job. The others ended from 0.5247 to 0.5252.

**Cause.** The same figure each time suggested a lost step or a refused night, but every row was trained. The first night alone decided it: a stored bad one gave the bad series again.
Its RMSE took about ten values in those 30 runs. A step ends early where the next split has yet to be granted, which presumably cuts the steps in one of a few ways; we did not trace that.

The ratings have eight planted tastes. These are the two smallest singular values of the users' factors, over the root of their number:

| Night | 1 | 3 | 10 |
| --- | --- | --- | --- |
| A usual series | 0.32, 0.24 | 0.38, 0.33 | 0.42, 0.39 |
| The bad one | 0.32, 0.15 | 0.37, 0.14 | 0.41, 0.26 |

With 20 ratings for each user, the first night found seven tastes, and fitted noise in the eighth direction. Later nights had to grow that taste from nearly nothing, with restrained gradients and AdaGrad's sums of ten epochs.
[The gain for young factors](mf-small-nights-never-grow-factors.md) looks at each factor's mean square, and the weak direction is a mixture of them all.

**Tried.** A small copy of lockstep training showed the same with evenly cut steps and other seeds. So making the steps repeatable would have mended only the test. The script's ratings, over 300 seeds; its limit is 0.5267:

| Rule | Median | Worst | Over the limit |
| --- | --: | --: | --: |
| As it was | 0.5252 | 0.5353 | 19 |
| First night: 200 steps in place of 100 | 0.5251 | 0.5588 | 12 |
| First night: the L2 rises from 0 over its first half | 0.5251 | 0.5634 | 18 |
| Warm starts: gradients times the inverse root of the other side's covariance | 0.5250 | 0.5268 | 3 |
| The same with the inverse | 0.5249 | 0.5259 | 0 |
| Warm starts: the weakest direction gains its lag squared, up to no restraint | 0.5251 | 0.5260 | 0 |
| **That, at most 3 times, counting what young factors gain** | 0.5251 | 0.5260 | 0 |

A direction's *lag* is the mean square of a factor over the mean square along that direction.
We first looked for the cure in the first night, and over 40 seeds both such rules seemed to be one. They only change which seeds are unlucky. More or less starting noise, more L2, 20 epochs, a lower rate and a warm-up failed within 40 seeds.

A spare factor looks like a missed taste, and fits noise if it is freed. Median RMSE of other series, over 3 to 10 seeds:

| Rule | The month of small nights | A history of rank 5, and 20 nights | ml-latest-small, 5 nights | Tastes of falling strength, 10 nights |
| --- | --: | --: | --: | --: |
| As it was | 0.6063 | 0.8241 | 0.8612 | 0.6612 |
| The inverse covariance | 0.6309 | 0.8267 | 0.8644 | 0.6548 |
| The weakest direction | 0.6086 | 0.8247 | 0.8616 | 0.6603 |
| **At most 3 times** | 0.6061 | 0.8241 | 0.8615 | 0.6599 |

**Fix.** The last rule: `LaggardsGain` in `src/learn/models/mf/factorization.cc`. Two stored bad first nights now both end at 0.5256. 45 new series ended from 0.5247 to 0.5256. A first job is unchanged.

**Cost.** Nine warm nights took 12.7 to 13.5 CPU-seconds, against 12.3 and 12.7 with an earlier build, on a busy machine.

**What remains.** A first night still misses a taste as often, and the series takes several nights to catch up. On 600 further seeds we continued the 127 worst first nights: 33 used to end over the limit, at up to 0.5632, and now one does, at 0.5275.

**Test.** `AWarmStartRestrainsALaggingDirectionLessThoughNoFactorIsSmall` in `factorization_test.cc`, and the script, which is unchanged.
