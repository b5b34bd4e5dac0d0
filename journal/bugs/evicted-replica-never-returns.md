# A third replica that had made room never came back

- **Found by:** A model acting as an independent tester.
- **How it showed:** The workers' machine rebooted for over 5 s, and a third replica gave its memory to a task. The machine returned and stayed idle, and the shards kept two replicas.
- **Cause:** [Placement by need](../placement-by-need.md) cleared a machine only for a needed slot.
- **Fix:** A spare may have workers moved too, but only into free room, and between machines that are steady and have had no trouble.
- **Cost:** The worker is restarted once more.
- **Test:** `tests/bugs/placement/evicted-replica-never-returns.py`.
