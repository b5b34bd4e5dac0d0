# Bad machines use up a task's retries

**Found by** a model acting as an independent tester. Three idle machines with read-only disks, and one preemption, failed the job.

**Cause.** An agent's failure to launch counted as the task's crash, and empty machines were preferred.

**Fix.** A failed launch marks the machine, which is then chosen last. It is a crash only if no untried machine is left (`IsOwnFault`).

**Cost.** A program that is missing everywhere is tried on every machine before the job fails.

**Tests.** `tests/bugs/recovery/bad-machines-use-up-retries.py`, `Placement.MachinesThatCannotLaunchFailTheJobOnlyIfThereIsNoOther`.
