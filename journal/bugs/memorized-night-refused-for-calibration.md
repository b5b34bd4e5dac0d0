# The gate refuses a calibrated model that knows its rows by heart (open without `--eval`)

**Found by** a model acting as an independent tester. After four epochs over rare ids, with one unclicked row in 30 kept, new rows score 0.99 of the click rate. The gate scores training rows, gets 0.36, and refuses the night. Nothing is lost: `promote` publishes it.

**Cause.** The heavy unclicked rows have pulled their own ids far down. The level allows for that, by [scoring its sample as if each row had been left out](../level.md#the-sample-has-been-trained-on), and the gate does not.

**Why the check stays.** We first meant to drop it for `lr` and `fm`. In 32 jobs of 4 or 20 epochs it objected 21 times, and new rows scored from 0.68 to 1.03 in all of those. But with more epochs the level does go wrong, and the training rows look the same. These are jobs of `lr` on 10,000 rows, with 12 columns of 30,000 ids and one unclicked row in 300. The figures are predicted over true clicks.

| Epochs | On its own rows | On new rows |
| --: | --: | --: |
| 3 | 0.19 | 0.99 |
| 20 | 0.18 | 0.94 |
| 60 | 0.18 | 0.35 |

The gate could score its rows as if they had been left out, but that estimate is what set the level, so it would pass all three. This does not prove that no program could tell them apart: one could hold rows out of training, or train a twin.

**What was changed.** Rows in `--eval` do tell them apart. If they have 100 clicks, they alone judge the calibration, and the refusal now names that option.

**A miss that the search found.** With one unclicked row in 3,000 and 20 to 60 epochs, models that predicted from 0 to 0.13 of the clicks were published. The check took a night's clicks to be its rows times its weighted rate, which was 3 where 5,000 rows had a click, so every error could be chance. It now counts rows by their worth, which the slices had measured already. Held-out rows get their usual limit. On training rows the new count refuses only beyond a factor of 8, since sound models of three epochs scored down to 0.17 there. Two sound models of 20 epochs, whose new rows scored 0.83 and 0.85, are now refused too.

**A second miss.** `fm` can learn a thinned night so well that its own rows score right at any level. After 10 to 60 epochs, with one unclicked row in 10 to 3,000, published models scored from 0.13 to 2.9 on new rows. Without weights, 18 such models scored from 0.96 to 1.03.

We first refused a model whose loss on its own rows was under a tenth of a constant's, since all the bad ones had been. On fresh seeds that rule passed models at 9, 24 and 49 times the click rate, with 0.27 to 1.0 of a constant's loss. So the training rows tell nothing here. `fm` with over four epochs on thinned rows is now refused unless `--eval` can judge its level, even where that level happens to be right. Of 36 jobs of two to four epochs, those that were published scored from 0.82 to 1.39. On fresh seeds, the 22 published models of 44 jobs of `fm` and `lr` scored from 0.55 to 1.62. Both extremes had kept one unclicked row in 1,000.

**That spread is not sampling noise, and stays open.** We compared epochs on the same rows: `lr`, 10,000 rows, 12 columns of 300 ids that tell nothing, one unclicked row in 1,000, and seeds 1 to 9. Every night's weighted click rate is exactly that of its new rows, so the night itself adds no error.

| Epochs | Published | Predicted over true clicks of new rows |
| --: | --: | --: |
| 1 | 9 of 9 | 1.01 to 1.05 |
| 20 | 8 of 9 | 1.21 to 1.92 |
| 40 (seeds 2 to 9) | 0 of 8 | 0.15 to 1.09 |

After 20 epochs every seed errs upwards. With 10,000 new rows those figures have a standard error of up to 0.16, so we scored four seeds on 200,000: 1.53, 1.59, 1.60 and 1.89. The worst is seed 5, which gave 1.88 to 1.96 in 18 runs. Its own rows score 0.16, which is within the factor of 8. `--eval` does not help: all nine were published with it, since the limit for held-out rows is 1.75 times an allowance for chance. This search did not meet a published model as low as 0.55 again.

**A limit on epochs would not cure it.** We meant to extend the refusal of over four epochs from `fm` to `lr`, and first swept both on the same kind of night, with 100, 300 and 3,000 ids in a column and seeds 11 to 13. The cells give the range of the published models, of nine jobs each, without `--eval`.

| Epochs | `lr`, one unclicked row in 30 | One in 1,000 | `fm`, one in 30 | One in 1,000 |
| --: | --: | --: | --: | --: |
| 2 | 0.97 to 1.03 | 0.97 to 1.04 | 0.97 to 1.23 | 0.52 to 1.04 |
| 4 | 1.00 to 1.06 | 0.96 to 1.08 | 1.32 to 1.47 | 0.95 to 1.06 |
| 8 | 1.02 to 1.12 | 1.03 to 1.20 | All refused | All refused |
| 20 | 1.04 to 1.09 | 1.07 to 1.77 | All refused | All refused |

`fm` is already wrong after two epochs, while the tests hold `lr` within a few percent after six to eight on larger thinned nights. So any count would both miss bad models and refuse sound ones, and we left the rule as it is. The cure is a level that is fitted on rows that the job did not train, which is a new design.

**Tests.** `tests/cluster/test_gate_by_heart.py`. `tests/bugs/gate/memorized-night-refused-for-calibration.py` is expected to fail. The wrong levels [have since been refused](many-epochs-publish-a-wrong-level.md).
