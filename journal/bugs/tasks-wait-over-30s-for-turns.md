# Tasks wait over 30 s for their turns

**Found by** a model acting as an independent tester, at 3b752781. With no fault, 200 workers of `deep` and syncs of 0.2 s, each task stood still for 40 s between its steps.

**Cause.** A turn lasts until its step is committed. The wait is that time, times the workers for each step in flight, and only the default number of workers was bounded.

**Fix.** Submission allows 32 workers for each step in flight. `lr`, `fm` and `mf` first take smaller steps. Beyond that, and for a network, the job starts fewer workers, as an elastic one already did.
Turns that expire would [cost quality](../turns.md), and empty steps during the wait would move the clocks and train nothing.

**Cost.** `--workers` is no longer always met. The line that starts the job gives the true number. The bound assumes turns of under a second, so slow steps with 32 workers for each can still wait longer. An interrupted job keeps its workers.

**Tests.** `tests/bugs/waits/tasks-wait-over-30s-for-turns.py`, and `CompleteJob.AtMost32WorkersShareATurn`.
