# A scoring function that pulled on another thread deadlocked

**Found by** a model acting as an independent tester, at 71d9c1c. The job sat at 99% for good.

**Cause.** `finish` held the library's mutex while it called the user's function.

**Fix.** It releases the mutex for each call.

**Cost.** None.

**Test.** `tests/bugs/hangs/score-pulls-from-thread.py`, which fails without the fix.
