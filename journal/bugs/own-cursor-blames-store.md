# Without `--data`, any cursor fails the job as an old store

**Found by** a model acting as an independent tester. A worker that kept its own place in the cursor got exit 1 within seconds.

**Cause.** The master took a cursor's split for a count of grants.

**Fix.** It does not in a job without input. With input, `Commit` throws for a cursor beyond the task's grants.

**Cost.** None.

**Tests.** `tests/bugs/exactly-once/own-cursor-blames-store.py`, `SessionWithInputTest.ACursorStaysWithinTheGrants`.
