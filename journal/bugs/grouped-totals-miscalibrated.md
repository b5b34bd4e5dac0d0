# Totals in GROUP BY order were miscalibrated

**Found by** a model acting as an independent tester. Models were up to 30% off.

**Cause.** The test that planned a closing sample took each row for one impression.

**Fix.** Already fixed by the work for 0.3.0: every job sets its [level](../level.md) from the counted clicks and impressions.

**Cost.** None.

**Tests.** `tests/bugs/learning/grouped-totals-miscalibrated.py`.
