# Jobs of a few hours wiped the levels that a whole day had counted

**Found by** a model acting as an independent tester. After one whole day, the fifth job of six hours took the worst three hours from 4% off to 24%.

**Cause.** The first vote of such a job cleared [all hours' levels](one-ordered-day-misses-hours.md), though it takes two to set one.

**Fix.** An hour keeps its level until it has two votes.

**Cost.** None.

**Test.** `tests/bugs/days/parts-of-days-wipe-counted-hours.py`.
