# Hung scorers were never replaced

**Found by** a model acting as an independent tester, at 99f2ece. Three reads of held-out files hung. One worker was replaced, and the job then waited for the other two for good.

**Cause.** When most workers stall alike, one is replaced as a trial. Only a saved step or a result of that very task ended its trial, and a task that is done may never have either.

**Fix.** A task that is done is on trial only while it starts. In scoring the trial goes with the split, whichever task takes it.

**Cost.** None.

**Test.** `tests/bugs/hangs/hung-scorers-never-replaced.py` and `Progress.HungScorersGoOnceAnotherTaskHasScoredTheFirstOnesSplit`, which fail without the fix.
