# A scorer could not exit or fork for a minute after its storage died

**Found by** a model that tested the fixes. It had taken 4 s before.

**Cause.** [Patience with known hosts](storage-restart-fails-planning.md) applied to polls too.

**Fix.** Only commands have that patience. An exit also ends a poll's read, and so does a fork after 5 s.

**Cost.** None.

**Test.** `tests/bugs/serving/dead-storage-holds-scorer.py`, which fails without the fix.
