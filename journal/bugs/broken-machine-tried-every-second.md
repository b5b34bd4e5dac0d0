# A healthy worker was moved to a broken machine every second

**Found by** a model acting as an independent tester, at 99f2ece. There were 42 moves and crashes in a minute.

**Cause.** Only a task's second crash in a row blamed the machine, and a step at home forgave the first.

**Fix.** One crash blames a machine that has had trouble, or [never ran a worker](broken-machines-fail-job.md).

**Cost.** None.

**Test.** `tests/bugs/recovery/broken-machine-tried-every-second.py`, which fails without the fix.
