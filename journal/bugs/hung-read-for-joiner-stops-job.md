# A hung read for a joiner is never noticed

**Found by** a model acting as an independent tester. One read of the last replica's files never returned, and the job stood still with nobody replaced.

**Cause.** `DiskLanes::Watch` did not time the lane that reads for a joiner.

**Fix.** It does since 5fde0656. The script shows the bug at 3b752781; since then training went on within 12 to 14 s, in four runs of four.

**Cost.** None.

**Tests.** `tests/bugs/hangs/hung-read-for-joiner-stops-job.py`.
