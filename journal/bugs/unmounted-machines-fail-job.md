# New machines without the input failed a healthy job

- **Found by:** A model acting as an independent tester.
- **How it showed:** Twelve machines joined before their share was mounted. A task was moved to one, crashed on four in turn, and failed the job.
- **Cause:** Placement preferred idle machines, and every crash counted against the task.
- **Fix:** A crash on a machine where no worker has saved a step is held against that machine, and successors then prefer machines where one has. The task is not moved again before it has made progress. Such crashes alone do not fail the job while a machine without blame has room.
- **Cost:** The rebalancer still tries each new machine, at growing intervals, and each try restarts a worker.
- **Test:** `tests/bugs/placement/unmounted-machines-fail-job.py`, and `simulate --weather lasting --damage unmounted`.
