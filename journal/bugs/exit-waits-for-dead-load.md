# Storage that hung during a load held a scorer's exit

**Found by** a model that tested the fixes. The process had not ended after 30 s.

**Cause.** Only the read of `report.json` could be ended.

**Fix.** Closing a model ends all of its refresh's waits for storage.

**Cost.** None.

**Test.** `tests/bugs/threads-and-forks/exit-waits-for-dead-load.py`, which fails without the fix.
