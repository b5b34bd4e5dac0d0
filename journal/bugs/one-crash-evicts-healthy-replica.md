# One crash after a reboot evicted a healthy replica

- **Found by:** A model acting as an independent tester, in 0ac20524. The commit before does not have it.
- **How it showed:** All shards still had two replicas 75 s later, beside the idle machine.
- **Cause:** A reboot makes a machine unproven, so it is blamed for the first crash, and `HasOnlyBadLodgings` at once ended a server for its room.
- **Fix:** A task takes a third replica's room only after its second crash, kill or timeout without progress, unless it [was moved for that replica](task-moved-for-spare-hangs.md). On a proven machine, [only crashes count](outage-of-input-evicts-replica.md).
- **Cost:** One more start on a machine that is really bad.
- **Test:** `tests/bugs/placement/one-crash-evicts-healthy-replica.py` and `Room.OneCrashAfterARebootCostsNoReplica`.
