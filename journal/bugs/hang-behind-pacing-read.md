# A hung read of input was never judged while the pacing read was parked

**Found by** a model acting as an independent tester, at 99f2ece. Only one task ticked a matrix. Its successor hung in its first read of the input, and was never replaced.

**Cause.** The pending read of the servers made the time count as a wait for the job, although the seek waits for nobody.

**Fix.** While a feed waits for its seek, that time counts as the worker's own, unless it also awaits saves.

**Cost.** None.

**Test.** `tests/bugs/hangs/hang-behind-pacing-read.py`, which fails without the fix.
