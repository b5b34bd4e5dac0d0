# A worker with its own parser redid a step wrongly

**Found by** a model that tested that fix. It had committed a step at the start of a split, and was told to redo one that began in the split before. The job exited 0 with 116 rows missing.

**Cause.** The first fix of [own-parser-next-split-refused](own-parser-next-split-refused.md) moved the cursor's beginning back to the last step's end, and `redo` gave that back.

**Fix.** A cursor is stored as the worker gave it.

**Cost.** None.

**Test.** `tests/bugs/exactly-once/own-parser-redo-loses-rows.py`, which fails without the fix.
