# A daily cycle without times set the level of `deep`

**Found by** reading the manual, which called it a limit. Where evenings were 0.5 higher, every night was published at 1.37 times the next day's clicks.

**Cause.** The level followed a job's last parts, and no job looked at what had become of the earlier jobs' last parts.

**Fix.** Each part's usual excess is taken out, as far as the next jobs did not keep it. The second and third nights now give 1.00. A first night stays at 1.37: in one world its evening's rise lasts, in the other it ends at midnight, and both give the same rows.

**Test.** `tests/bugs/levels/daily-cycle-without-times-sets-level-of-deep.py`, whose control has rises that last, and `partial_days_test.cc`.

**Cost.** None.

**A bug that the cure brought.** CI's `deep-misses-calibration` fell from 0.98 to 0.89. Parts with hardly a click lie far from their job's level, and more often below it, so correcting them moved the level. Only an excess beyond three deviations now counts, and that script gives 0.98 to 0.99 again.
