# A forked child's exit killed its worker

**Found by** a model acting as an independent tester, at 71d9c1c. A Python worker forked, and the child ended with `sys.exit(0)`. The parent logged that its agent was gone, and the job failed after four attempts.

**Cause.** The child's copy of the task was destroyed, which shut a socket that both processes share.

**Fix.** A task, feed or pull is not destroyed in any process but the one that joined (`src/client/forked_child.h`).

**Cost.** None.

**Test.** `tests/bugs/threads-and-forks/forked-child-ends-worker.py`, which fails without the fix.
