# A series of `mf` could keep noise in place of a taste

**Found by** a model that repeated `tests/bugs/learning/mf-nights-lose-weak-tastes.py`. One series of 11 ended at an RMSE of 0.5268, where 2% above one job is 0.5264. Other seeds reached 0.5315.

**Cause.** Timing cuts the first night's steps, and so decides whether it fits noise in place of a weak taste. [A lagging direction](mf-nights-lose-weak-tastes.md) got at most an unrestrained gradient.
Against AdaGrad's sums of all earlier passes, that was often too little to leave the noise within ten nights.

**Tried,** in a small copy of lockstep training. *Hard* is the worst of eleven seeds on the script's ratings, most of them chosen for failing under some rule.
The last two columns are four nights with five or six tastes at rank 8, one run each. They show what a spare factor costs.

| A lagging direction gets | Hard | Five tastes | Six |
| --- | --: | --: | --: |
| At most the whole gradient, as it was | 0.5364 | 0.8619 | 0.5539 |
| Up to twice that | 0.5264 | 0.8694 | 0.5562 |
| Up to five times | 0.5264 | 0.8674 | 0.5597 |
| That, only in a night's first quarter | 0.5328 | 0.8638 | 0.5555 |
| Up to five times, and the gain beyond 3 pays three times the L2 for each row of a step | 0.5248 | 0.8664 | 0.5539 |
| The same with twelve times the L2 | 0.5303 | 0.8558 | 0.5534 |
| **With three times, and a lag counts from 1.3, not 1.1** | 0.5253 | 0.8646 | 0.5538 |

A first night whose L2 starts high only changed which seeds were unlucky. So high a gain spoils small nights, so its bound falls to the old 3 as a night's share of the series falls.

**Fix.** The last rule, in `src/learn/models/mf/factorization.cc`. The lag is now measured over a step's distinct rows. A first job is unchanged.
In the copy, at least 8 of 130 seeds had ended over the limit. Of 400 fresh ones none does: the median is 0.5237, and the worst 0.5258.
On real processes, 3 of 27 seeds had ended over it, at up to 0.5315. From the same stored first nights they now end at 0.5237 to 0.5250.

**Cost.** Nine other real series, among them ml-latest-small and some with spare factors, moved by -0.09% to +0.14%, in one run each. A warm start copies each step's rows once more; that time was not measured.

**Test.** `AWarmStartRestrainsALaggingDirectionLessThoughNoFactorIsSmall`, whose bound changed with the rule, and `ALaggingDirectionPaysMoreL2OnlyUnderAHighGain`. The script is unchanged. We tried to add an unlucky seed to it, but the seed did not give its bad first night again.
