# A replica never rejoined once `--init` had moved

**Found by** a model acting as an independent tester.

**How it showed.** After the parent was archived, each successor of a crashed server ended as `disk_failed`, beside two whole replicas. A second crash stopped the job.

**Cause.** A replica without a snapshot built its state from `--init`, and failed before a primary could reach it.

**Fix.** It now leaves its files alone and asks the primary for a snapshot, which the primary writes from memory if it has none. It fails, with the cause, only if it is to lead or its shard has no primary. So a parent that is unreadable from the start still ends the job at once.

**Left.** If all of a shard's servers stop before its first snapshot, they need `--init` back, as workers need `--data`.

**Test.** `tests/bugs/replicas/moved-parent-keeps-replicas-out.py`, which failed without the fix. Also two unit tests in `checkpoint_test.cc`, and a fault in the simulator's storms.
