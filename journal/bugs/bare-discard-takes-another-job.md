# `cancel --discard` without an id deleted another job

**Found by** a model acting as an independent tester, by reading the code.

**How it showed.** `cancel` ended the owner's one running job. `cancel --discard` then deleted the saved steps of another, which had run beside it.

**Cause.** With no job running, the command meant the one that had started last. While jobs ran one at a time, that had also ended last.

**Fix.** If several of the owner's jobs have ended since the last start, it lists them and asks for an id.

**Cost.** In a store of an earlier release it also asks until the next job starts, if the owner has more than one ended job there.

**Test.** `tests/bugs/job-control/bare-discard-takes-another-job.py`, which failed in 2 of 2 runs at 5fde0656.
