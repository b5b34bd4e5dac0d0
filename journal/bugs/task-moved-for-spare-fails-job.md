# A task that moved for a third replica failed the job

- **Found by:** A model acting as an independent tester.
- **How it showed:** A machine joined without its mount. A healthy task was moved there, the replica took its room, and four crashes ended the job.
- **Cause:** The fix of [evicted-replica-never-returns](evicted-replica-never-returns.md) trusted any machine without trouble.
- **Fix:** A worker moves for a spare only to a machine where this master has seen one train.
- **Cost:** A new machine, or one that returns to a new master, does not bring the replica back.
- **Test:** `tests/bugs/placement/task-moved-for-spare-fails-job.py`.
