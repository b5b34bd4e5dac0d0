# Nights of `deep` never learn what depends on the weekday

**Found by** a model acting as an independent tester. Where some sites do better at weekends, 21 nights end about 2% of loss above one job on the same rows.

**Cause.** The night's weekday is held, so that it takes no share of the level. That stops its embedding too.

**Tried.** Holding only the linear weight. Four weeks of 20,000 rows a day, with weekends 0.3 higher and one holiday. The cells are for the last week's days, each scored by the model before it, in one run:

| | Predicted over true clicks | Worst loss over the least possible |
| --- | --- | --: |
| Held, where sites differ at weekends | 0.99 to 1.02 | 2.9% |
| Free embedding, likewise | 0.89 to 1.15 | 0.6% |
| Held, where they do not | 0.98 to 1.02 | 0.1% |
| Free embedding, likewise | 0.92 to 1.04 | 0.3% |

So the embedding learns the tastes, but also takes a level that the fit of the days does not know of. That harms logs which are sound today, and it was not kept.

**Fix.** The embedding learns, and its level is measured and cancelled. Up to 1,024 rows are scored under each weekday, and under a value without an embedding, [by the parent too](odd-traffic-shifts-other-weekdays.md). What each level has gained comes off that weekday's day level. The fit of the days never sees it, and scorers need no change.

What a long history has taught the embeddings is kept. A job with undated rows still holds them: there gradients would put a true difference of level into them.

Four weeks of 20,000 rows a day, with 300 campaigns and 20,000 users. Each cell is for the last week, in one run:

| | Predicted over true clicks | Mean loss over the least possible |
| --- | --- | --: |
| Before, where sites differ at weekends | 0.97 to 1.01 | 2.43% |
| After | 0.97 to 1.01 | 1.93% |
| Before, where they do not | 0.96 to 1.02 | 1.73% |
| After | 0.96 to 1.02 | 1.72% |

**Cost.** Such a job scores up to 16,384 more rows at its end.

**Test.** `tests/bugs/days/deep-nights-never-learn-what-weekends-like.py`. Its series now ends level with one job. `weekday_embeddings_test.cc` checks the levels.
