# Nights of `deep` never learn what depends on the weekday (open)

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

**Not tried.** Scoring the level sample under each weekday would measure the level that the network gives each, so that the day levels could cancel it.

**Test.** `tests/bugs/days/deep-nights-never-learn-what-weekends-like.py`, which is expected to fail.
