# A late region was refused for ever

**Found by** a model acting as a tester. Under `--only-new`, the late file of a region that always clicks twice as often was refused in every run.

**Cause.** Its rate was compared with that of whole hours.

**Fix.** The rate is first divided by the lift that the job's `key=value` folders had in earlier jobs. Further labels get no such allowance, since the slices count only the first.

**Test.** `tests/bugs/gate/late-region-refused-for-ever.py`.

**Cost.** None.
