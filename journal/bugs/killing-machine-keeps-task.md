# A machine that killed every worker kept the task

**Found by** a model acting as an independent tester, at 99f2ece. The task went back there 1,818 times in 48 s, with a log file each, beside two idle machines.

**Cause.** A kill was always taken for a preemption, which costs nothing and blames nobody.

**Fix.** Kills since the last progress are counted. From the fourth the machine is blamed, and after 30 each launch waits a second. They still never fail the job.

**Cost.** None.

**Test.** `tests/bugs/recovery/killing-machine-keeps-task.py`, which fails without the fix.
