# `fm` can miss an interaction in a small night

**Found by** [our own measurements](../interactions.md#the-first-factors). On the script's night, where no column predicts alone, 8 of 24 replayed seeds end at a loss of 0.55 to 0.57, and the others near 0.52.

**Cause.** A slow start. Factors that are noise have tiny gradients, which their beta of 3 turns into tiny steps. Once site and ad have grown, tags and ad grow slower still. It is not for good: with 120,000 rows, two epochs or `--rank 32`, none of 24 seeds ends above 0.54.

**Tried.** We guessed that a pair's weight falls to 0 while its factors are noise, and so stops their gradients. With 10 and 40 times the pair weights' beta, 8 and 15 of the 24 seeds ended above 0.54.
Twice the factors' rate left 5, and 0.3 to 4 times the pair weights' rate left 7 to 9. A lower beta for the factors cures it, but lets them learn noise on sound input. One replay each:

| Beta | Seeds above 0.54 | Loss on 400,000 generated ads | Criteo's sample | a9a |
| --- | --: | --: | --: | --: |
| 3, as it is | 8 | 0.12455 | 0.47056 | 0.32239 |
| 0.3 | 1 | +0.08% | +0.43% | +0.13% |
| 0.09 | 0 | +0.30% | +0.60% | +0.17% |

That is over the 0.1% that a fix may cost, so neither was kept.

**A low beta for narrow rows only.** The beta of 3 was chosen for Criteo's 39 features, whose 741 pairs learn much noise. A narrow row needs no such caution. The first cure multiplied beta by the larger of (features / 36)² and (the series' rows / 120,000)³, from 0.03 to 1.
The rule for rows is there because a large drifting week lost 0.9% without it. While the share is under a half, weekdays get no factors, since a small drifting week lost 2.4% with them.

On the script's night none of 48 seeds then stuck, and we took that for a cure. It was that night's luck: on other draws of the same night, seeds still stuck.

**The pair's weight matters after all.** It starts at 0.1, and one step can move it by 0.06. At 0 it stops its factors' gradients. Our earlier trial of its beta had failed only because the factors were too slow to use the time. These are 16 seeds on each of the two worst draws:

| Factors' beta | Factors' rate | Pair weights | Stuck, of 32 |
| --: | --: | --- | --: |
| 3 | 0.1 | As they were | 11 |
| 0.09 | 0.1 | As they were | 6 |
| 0.09 | 0.05 | As they were | 13 |
| 0.09 | 0.2 | As they were | 2 |
| 0.09 | 0.1 | A hundredth of the rate | 28 |
| 0.09 | 0.1 | Ten times the beta | 1 |
| 0.09 | 0.2 | Ten times the beta | 0 |

So the weights must be able to grow, but not before the factors have.

**Fix.** A job has a *share* s, the larger of (features / 20)³ and (the series' rows / 120,000)³, from 0.03 to 1. The factors' beta is multiplied by s, their rate by s^-0.15, and the pair weights' beta by s^-2/3. `libsvm` always has 1. Tonight's rows count once for each epoch: without that, ten epochs over 30,000 rows ended at 0.543 in a test that allows 0.53.
A warm start inherits its parent's settings, so the first cure would have kept the low beta for good. The model now records s, which never falls, and each night rescales what it inherits. Older models have 1.

On ten further draws that chose no setting, with 16 seeds each, 33 of 160 jobs stuck before, 6 with the low beta alone, and none with all three changes. A job counts as stuck if it ends 0.02 above its draw's best.

**Cost.** The change in held-out loss, as the mean of six seeds. Criteo, Avazu and a9a have a share of 1, and are unchanged.

| Night | Loss |
| --- | --: |
| 5 columns without interactions: 5,000, 30,000 and 80,000 rows | +0.08%, +0.02%, +0.01% |
| 12 such columns, 30,000 rows | +0.06% |
| 6 columns with interactions: 30,000 and 70,000 rows | -0.33%, -0.18% |

With (features / 36)² and a rate of s^-0.2, three such nights lost 0.12 to 0.14%, which is over what a fix may cost. So rows of 20 features or more still start slowly, and the manual says so.

**Tests.** `tests/bugs/learning/fm-sticks-on-pure-interactions.py`, and `test_a_series_that_began_small_ends_with_the_settings_of_a_large_one`.
