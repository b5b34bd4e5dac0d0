# A missing base made a job give up a paused replica

**Found by** a tester, which is a model.

**How it showed.** One machine paused for 15 s, and the two others came back with empty disks. They could not load the job's base, and the job gave up at once, although the paused one had every update.

**Cause.** Two things. A resized job swept away its fallback's base. And two servers that could not read the base ended a job even long after it had opened.

**Fix.** A job sweeps nothing while it may fall back. A job that has opened waits for an unread disk as for any lost shard.

**Test.** `tests/bugs/saving/fallback-lacks-base-and-gives-up-at-once.py`, `damaged-base-gives-up-paused-replica.py` beside it, and `GivingUp.AResizedJobRemovesNoSavePointWhileItMayFallBack`.
