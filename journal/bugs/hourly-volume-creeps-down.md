# The limit of `volume` fell tenfold with each hour

**Found by** a model acting as an independent tester. After hours of 100,000 rows, hours of 12,000, 1,500 and 200 were all published.

**Cause, fix and cost.** As for [the late export](late-export-loosens-volume.md).

**Test.** `tests/bugs/gate/hourly-volume-creeps-down.py`, which failed before.
