# A task that moves for a third replica can hang there for good (open)

**Found by** a model acting as an independent tester, in 0ac20524. A job with two replicas left trains on. A machine joins on which workers hang or are killed as they start, and the healthy task is moved there. The commit before does not have it.

**Cause,** by reading. `IsFitForHealthyWork` no longer asks that a worker has trained on the machine. `HasOnlyBadLodgings` takes the room back, but only after a crash.

**No fix was tried yet.** It should count every attempt that ended without a step. Asking for a proven machine again would bring back the third replica that never returns.

**Test.** `tests/bugs/placement/task-moved-for-spare-hangs.py` and `tests/bugs/placement/task-moved-for-spare-is-killed.py`, expected to fail.
