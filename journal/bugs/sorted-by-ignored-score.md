# A night sorted by an ignored score taught almost nothing

**Found by** a model acting as an independent tester, at 9f74fe1. 600,000 rows in the order of an earlier model's score, which was no feature, gave an AUC of 0.59 for 0.74, and were published. 0.2.0 lost 0.9% of loss, not 9.8%.

**Cause.** In that order the rows of a step have one true chance. The bias follows it, and nothing is left for the weights. Centring makes that worse, but is not the root: a NumPy model of the learner lost 10.0% with it and 6.2% without.
0.2.0 took such input for "runs of different kinds", and ended on 60% of the rows, mixed. That went with the closing sample, and `IsGrouped` looked only for features that are common in one place.

**Fix.** `IsGrouped` also compares the sampled places' click rates. It mixes the input if their log odds vary beyond chance, and by a variance of over 0.1. Where a column tells the time, only places of one time are compared, so a strong daily cycle keeps its order.
A first version stopped there, and mixed the drifting night of `test_learning.py`. So the features must also tell the better clicked places from the others, which under mere drift they do not.
The loss is now within 0.1% of the unsorted one, also at 0.4% clicks, and within 0.5% when each hour is sorted by itself.

**Left.** A sort by a score that varies less than a daily cycle is not noticed. At a deviation of 0.26 in log odds, that cost 0.6%.

**Cost.** Under 4% clicks, planning reads a second sample of up to 61 MiB. A strong cycle or drift without a time column is mixed if the features change with it.

**Test.** `tests/bugs/learning/sorted-by-ignored-score.py`, which fails without the fix.
