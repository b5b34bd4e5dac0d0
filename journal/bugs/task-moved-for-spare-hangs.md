# A task that moved for a third replica could hang there for good

- **Found by:** A model acting as an independent tester, in 0ac20524. The commit before does not have it.
- **How it showed:** A job with two replicas left trained on. A machine joined on which workers hung or were killed as they started. The healthy task was moved there, and the job stood still.
- **Cause:** Only a crash gave the task its room back. Staged cases showed more of the kind: a cut after the move never did, a task first tried every other bad machine, and two tasks that hung together got ten minutes. And a machine on which the first worker had crashed was never tried again, so the replica never returned.
- **Fix:** The master remembers the move until the task saves a step. If an attempt fails before that, its machine is blamed, unless it was lost, and the task takes room on one where a worker has trained. No task moves for a spare in the next minute, or to that machine in the next five. Asking for a proven machine from the start would bring back the third replica that never returns.
- **Cost:** Each try of a machine where workers hang stalls the job for about 20 s, or for `--start-timeout` if that is given. One chance failure in a try delays the third replica by up to five minutes, and [a slow first start](cold-start-keeps-replica-away.md) keeps it away.
- **Test:** `tests/bugs/placement/task-moved-for-spare-hangs.py` and `task-moved-for-spare-is-killed.py`, and `Room/MoveForSpare` in `src/core/master/room_test.cc`.
