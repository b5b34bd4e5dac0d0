# Growing onto a machine without the input failed the job

**Found by** a model acting as an independent tester.

**How it showed.** A machine without the input's mount joined a healthy job with a range of workers. Its new task failed there four times.

**Cause.** No other machine had memory for the task, and one that has crashed may not leave.

**Fix.** A task that has crashed [is placed without memory](task-that-may-not-leave-gets-no-room.md) on a sound machine, rather than again on one that is in trouble.

**Cost.** The same as there.

**Test.** `tests/bugs/placement/growing-onto-unmounted-machine-fails-job.py`, which fails at 5fde0656.
