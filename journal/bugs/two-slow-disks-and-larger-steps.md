# Two slow disks stall a job unless steps are tiny

**Found by** a model acting as a tester of the fixes, at e622a6e. With steps of 400 KB and 2 to 4 s for each write, both servers went as `disk_failed` in 7 of 9 runs, and tasks stood still for up to 39 s. At 99f2ece it was 79 s.
[The restarts are fixed](slow-disks-restart-loop.md). **The stall is still open.**

**Cause.** A commit made one write for each megabyte, and a server's three replicas share its disk.

**Tried.** A write now takes up to 8 MiB. That cut the stall from 64 to 69 s, in three runs, to 23, 28, 36 and 36 s.
What remains is three writes for a commit, and up to three commits for a step. One log for all of a server's replicas would mend that, and also `two-slower-disks` and `two-slow-disks-and-a-lost-worker`. It was not tried.

**Cost.** Up to 7 MiB more for each thread that writes, and a large batch no longer stays in the processor's cache.

**Test.** `tests/bugs/recovery/two-slow-disks-and-larger-steps.py`, which is expected to fail. It and the other two have their first limits again.
