# Where memory was short, moving a task for a third replica was unsafe or impossible

- **Found by:** A model acting as an independent tester.
- **How it showed:** A task was moved to a machine that had rebooted without its mount, and its crashes failed the job. Under a new master, or with a new machine, the replica never came back.
- **Cause:** The move could not be undone, so it relied on a memory of where workers had trained.
- **Fix:** A moved task that [fails](task-moved-for-spare-hangs.md) takes a third replica's room back at once. So any machine may be tried, and one that fails is tried again after five minutes.
- **Cost:** A failed try restarts a worker twice and a server once.
- **Test:** In `tests/bugs/placement`: `task-moved-to-rebooted-machine-fails-job.py`, `new-master-never-returns-evicted-replica.py` and `task-moved-for-spare-fails-job.py`.
