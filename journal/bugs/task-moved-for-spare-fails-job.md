# A task that moved for a third replica failed the job

- **Found by:** A model acting as an independent tester.
- **How it showed:** A machine joined without its mount. A healthy task was moved there, the replica took its room, and four crashes ended the job.
- **Cause:** The fix of [evicted-replica-never-returns](evicted-replica-never-returns.md) trusted any machine without trouble.
- **Fix:** The task [takes its room back](task-moved-to-rebooted-machine-fails-job.md).
- **Cost:** See there.
- **Test:** `tests/bugs/placement/task-moved-for-spare-fails-job.py`.
