# A task stays on a proven machine that keeps killing it

- **Found by:** A model acting as an independent tester, in 8a247d48.
- **How it showed:** A task's machine turned bad. One attempt crashed there, and over 60 were killed. The job stood still for the 45 s that we watched, while a third replica had the only other room. In ccdc6057 the task moved at the crash. With kills alone, or hangs alone, both builds stood still for 100 s.
- **Cause:** Where workers have trained, `HasOnlyBadLodgings` wants two crashes, however many kills there were.
- **Fix:** Counting two kills or timeouts there had [evicted healthy replicas](outage-of-input-evicts-replica.md). [The planner](../one-planner.md) waits for three failures of any kind, on a machine that is in trouble.
- **Cost:** An outage of a custom worker's own input that lasts for three timeouts costs a third replica for a minute or more.
- **Test:** `tests/bugs/placement/proven-machine-keeps-killing-task.py`.
