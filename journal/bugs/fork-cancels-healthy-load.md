# A fork cancelled any remote load that took over 5 s

**Found by** a model acting as a tester of the fixes, at f08cc22. A scorer that forked every 3 s never took up the next version.

**Cause.** Two fixes met. A fork watched only the loading thread's progress, and parallel reads handed on its stop but not its record of progress.

**Fix.** They hand on both.

**Cost.** None.

**Test.** `tests/bugs/threads-and-forks/fork-cancels-healthy-load.py`, which fails without the fix.
