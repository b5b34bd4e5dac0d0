# Rare clicks and hourly ids were miscalibrated

**Found by** the journal. Predictions were 1 to 3% low, or 6 to 16% high with a new id each hour.

**Cause.** The bias was a running average, and the ids took a part of it.

**Fix.** Already fixed by the work for 0.3.0: the [level sample](../level.md) sets the bias, and new values score as [their average](../unseen-values.md).

**Cost.** None.

**Tests.** `tests/bugs/learning/rare-clicks-calibrate-low.py`.
