# A new master leaves a moved task hanging (open)

**Found by** a model acting as an independent tester, in 6b4a2fa3. A task [moved for a third replica](task-moved-for-spare-hangs.md) to a machine where workers hang, and the master's machine rebooted. The task was started there again, and the job stood still. The commit before has it too.

**Cause,** by reading. Only the master's memory holds `moved_for_spare`. Its successor blames nobody for the cut start, and gives the next one ten minutes.

**No fix was tried yet.** The mark could be stored with the attempt.

**Test.** `tests/bugs/placement/new-master-leaves-moved-task-hung.py`, expected to fail.
