# A job that was cancelled on its last replica never resumed

**Found by** a model acting as an independent tester.

**How it showed.** A job lost two of three machines, with its only master. It would have gone on once machines were added. But after `cancel` or its deadline, the same command waited for good.

**Cause.** The cancel ended the last replica with no master there to take a commit bound, so its disk had no proof. Once it had one, the two lost servers still got no verdict: the new attempt was no member and missed nobody, and with most servers silent the master doubted its own hearing.

**Fix.** An agent keeps its [sync notes](pause-in-write-and-one-loss.md) across a job's runs, which gives the bound. And a silent server no longer makes the master doubt its hearing if its shard could recover from another disk. Such a shard has lost a member, so it cannot be training on unheard.

**Cost.** None known. If that agent restarts too, the disk [has no proof](../lone-disk.md).

**Tests.** `tests/bugs/handover/cancel-ends-last-replica.py` and `Recovery.AProvenDiskLeadsThoughMostServersAreSilent`, which both failed without the fix.
