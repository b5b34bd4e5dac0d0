# A taste that the first night missed took a week to grow

**Found by** a model acting as an independent tester, which also found seeds that show it in every run. Ten nights ended up to 3.7% above one job's RMSE.

**Cause and fix.** This is [the series that missed a taste](mf-series-misses-a-taste.md), and that fix mends it: the script's three series end 1.7% above one job. [The rule now covers several directions](mf-nights-lose-weak-tastes.md).

**Test.** `tests/bugs/learning/mf-nights-never-regrow-a-factor.py`.
