# Python aborted at exit while a daemon thread scored

**Found by** a model acting as an independent tester, at 71d9c1c. A clean stop ended in SIGABRT, 15 times of 15.

**Cause.** An interpreter that shuts down unwinds a thread that asks for the GIL. That happened in a destructor, which may not throw.

**Fix.** `WithoutGil` catches the unwinding and parks the thread until the process ends. Every release of the GIL goes through it.

**Cost.** None.

**Test.** `tests/bugs/threads-and-forks/exit-aborts-while-threads-score.py`, which fails without the fix.
