# A worker with its own parser was refused at its second split

**Found by** a model that tested that fix. A worker written from 0.2.0's manual began each split at its record 0, and the job failed with "Rows would be lost".

**Cause.** The fix of [skipped-step-loses-rows](skipped-step-loses-rows.md) wanted each cursor to begin exactly where the last one ended.

**Fix.** A task without a `Feed` may begin a step at the next split, after some records of the last. The shards allow that jump of any task, since they cannot tell who parses. A feed's steps, and a jump over a whole split, are checked as before.

**Cost.** None.

**Test.** `tests/bugs/exactly-once/own-parser-next-split-refused.py`, which fails without the fix.
