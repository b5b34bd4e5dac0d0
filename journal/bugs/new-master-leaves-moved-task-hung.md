# A new master leaves a moved task hanging

**Found by** a model acting as an independent tester, in 6b4a2fa3. A task [moved for a third replica](task-moved-for-spare-hangs.md) to a machine where workers hang, and the master's machine rebooted. The task was started there again, and the job stood still. The commit before has it too.

**Cause,** by reading. Only the master's memory holds `moved_for_spare`. Its successor blames nobody for the cut start, and gives the next one ten minutes.

**Fix.** The mark is stored with the attempt, and the store also says on which machines workers have trained.

**Test.** `tests/bugs/placement/new-master-leaves-moved-task-hung.py`, and `Room.ANewMasterUndoesAMoveForASpareToo`.
