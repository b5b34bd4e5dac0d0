# An outage of a custom worker's input evicted a healthy replica

- **Found by:** A model acting as an independent tester, in 6b4a2fa3. The commit before does not have it.
- **How it showed:** A worker on a proven machine waited for its database through two timeouts. A healthy server was ended, and all shards went on with two replicas beside the idle machine.
- **Cause:** `HasOnlyBadLodgings` counted timeouts and kills, also where workers had trained.
- **Fix:** They count only if the task was moved for a spare, or if no worker has trained on its best machine.
- **Cost:** As before 6b4a2fa3, a task that keeps hanging or being killed on a proven machine takes no third replica's room. Not measured.
- **Test:** `tests/bugs/placement/outage-of-input-evicts-replica.py`.
