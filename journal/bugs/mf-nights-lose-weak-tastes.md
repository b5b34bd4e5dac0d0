# Nights of ratings lost their weak tastes

**Found by** a model acting as an independent tester. Where eight tastes fall in strength from 0.4 to 0.12, ten nights ended 3 to 4% above one job's RMSE. With [the weakest direction freed](mf-series-misses-a-taste.md) they still ended 2.2% above it, and the manual allows 2%.

**Cause.** A first night leaves several tastes small, and only one direction was freed. Also, each night paid the L2 of the series so far, so in all a series paid up to twice what one job does. That shrinks weak tastes most.

**Tried,** in a small copy of lockstep training. The worse RMSE of two seeds; one job has 0.516 on the first two sets.

| Rule | Falling tastes | Equal tastes | 27 noisy ratings a user | 20 noisy nights | A month of small nights | ml-latest-small, 5 nights |
| --- | --: | --: | --: | --: | --: | --: |
| Only the weakest direction | 0.5267 | 0.5245 | 1.0554 | 0.8501 | 0.6112 | 0.8666 |
| All that lag the median one | 0.5246 | 0.5244 | 1.0526 | 0.8476 | 0.6102 | 0.8660 |
| And 8 epochs a night | 0.5241 | 0.5238 | 1.0634 | 0.8524 | 0.6075 | 0.8761 |
| Or less L2 along those directions | 0.5244 | 0.5242 | 1.0531 | 0.8472 | 0.6116 | 0.8665 |
| Or a night makes up 0.3 of the L2 that was overpaid | 0.5240 | 0.5236 | 1.0542 | 0.8455 | 0.6064 | 0.8667 |

Measuring the lag against the mean direction frees spare factors at high ranks: at rank 32 that cost up to 2%. Making up all of the L2 cost the sparse set 0.8%. Freeing directions on the first night gained nothing.

**Fix.** `WeakDirections` follows the five weakest directions, and each is freed by its lag behind the fifth. A night makes up half of the overpaid L2, unless `--l2` is given. A first job is unchanged.
The script's series now ends 1.7% above one job.

**Test.** `tests/bugs/learning/mf-nights-lose-weak-tastes.py`.

**What remains.** A month of small nights ends 8.8% above one job, where its script wants 4%. No rule above brought the copy's month under 8%. Ten nights of equal tastes end at 1.45%, too close to their script's 1.5% to hold in every run.
