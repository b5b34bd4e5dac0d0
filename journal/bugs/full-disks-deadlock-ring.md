# Full disks deadlocked a ring

**Found by** a model acting as an independent tester, on real processes.

**Symptom.** Two disks were full for 2 s. Each server failed on the shard that the other led, and the job stood still for good.

**Cause.** A server with a failed replica was never restarted while it had another shard's last replica.

**Fix.** It now restarts if no other server can join that shard, and the commit bound proves its disk. A failed replica no longer counts as one that is still reading its disk. See [the rules for ending a server](../ending-a-server.md), which has the cost.

**Tests.** `tests/bugs/replicas/full-disks-deadlock-ring.py`, and `simulate --weather one-loss`.
