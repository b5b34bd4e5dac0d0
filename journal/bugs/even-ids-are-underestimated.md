# `deep` had far more ids than it was admitted for

**Found by** a model, in [measuring the estimate](../deep-quality.md#estimating-the-ids). A job that cannot fit was accepted.

**Cause.** The estimate dealt the sample's single ids out by a power law, and never checked that law against the sample. It was 30% low for the script's ids, although 70,000 sampled rows show them well. We had blamed the frequent ids, and thought that only reading much of the input would tell. Both were wrong for that script.

**Fix.** The power law is now only the first guess at a mixture of Poisson rates. Expectation maximization fits the mixture to the numbers of ids that the sample has 1 to 8 times, and stops once it explains them within their noise. So the sample decides wherever it can, and the power law stands elsewhere. The lower of two readings is no longer taken.

| Estimated over true rows, in five draws | Sampled rows | Before | Now |
| --- | --: | --: | --: |
| Zipf's law, 500,000 rows | 5,000 | 0.87 to 1.10 | 0.87 to 1.10 |
| 50,000 even ids, 500,000 rows | 5,000 | 0.61 to 0.70 | 1.02 to 1.15 |
| The same, where the sample is the input | 5,000 | 3.9 to 5.9 | 1 |
| 500 frequent and 100,000 even ids, 600,000 rows | 70,000 | 0.71 to 0.72 | 0.90 to 0.91 |
| The same, 500,000 rows | 5,000 | 0.15 to 0.18 | 0.11 to 0.21 |
| 1.5 billion rows of `generate ads`, one draw | 4,000 | 0.83 | 0.99 |
| 12 billion, one draw | 4,000 | 0.42 | 0.85 |

The distinct ids of the 12 billion rows, which cost 10 bytes each, are now 1.55 of the truth, and were 0.71. The estimate takes 3 ms.

| Also tried, in a prototype | Result |
| --- | --- |
| Always starting from Zipf's law | Even ids came out 5 to 45 times too many: the fit is slow to empty the rare classes. |
| 100 rounds, without the stop | Even ids 10% higher, and no gain elsewhere. |
| A first guess that is lower by one deviation, not two | 0.60 for the 12 billion rows. |

**What no small sample can tell.** In the fifth row, the 100,000 ids leave about 30 pairs among the 70 of the frequent ones, and 0.3 triples. A power law leaves the same. Such a job must [grow as it runs](../../docs/reference/resize.md#a-job-that-grows-by-itself).

**Tests.** `tests/bugs/placement/even-ids-are-underestimated.py`, and `id_estimate_test.cc`. `rare-even-ids-are-underestimated.py` plays the fifth row with long ids, and is expected to fail: 11,961 embeddings are planned for, and 91,787 come.
