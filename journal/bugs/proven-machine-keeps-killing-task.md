# A task stays on a proven machine that keeps killing it (open)

- **Found by:** A model acting as an independent tester, in 8a247d48.
- **How it showed:** A task's machine turned bad. One attempt crashed there, and over 60 were killed. The job stood still for the 45 s that we watched, while a third replica had the only other room. In ccdc6057 the task moved at the crash. With kills alone, or hangs alone, both builds stood still for 100 s.
- **Cause:** Where workers have trained, `HasOnlyBadLodgings` wants two crashes, however many kills there were.
- **Left open:** Counting kills and timeouts there [evicted healthy replicas](outage-of-input-evicts-replica.md), and was undone. Asking for one crash in place of two would mend only this order of failures. It was found too late for a tester and a sweep.
- **Test:** `tests/bugs/placement/proven-machine-keeps-killing-task.py`.
