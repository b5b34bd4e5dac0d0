# A task that might not leave got no room

**Found by** a model acting as an independent tester.

**How it showed.** A job with `--workers 1..3`, on machines with memory for one worker each, lost task 0's before its first step. The other two waited at the bound for good.

**Cause.** A first task without a step, and one that has just crashed, may not leave. Only tasks that left were placed without memory.

**Fix.** While a job has more than its fewest tasks, any task is placed so. Its machine then has more tasks than seats, and another leaves.

**Cost.** That machine runs one more worker than it has memory for, until the other task has finished its splits.

**Test.** `tests/bugs/placement/task-that-may-not-leave-gets-no-room.py`, which fails at 5fde0656.
