# A suspension ended a shard's last replica

**Found by** a model acting as an independent tester, by reading the code.

**How it showed.** A job on three of six machines lost two, one of which was its only machine for a master. Its last server had every step. After the suspension the job waited for a second disk, which was gone. With `--replicas 2`, one lost machine was enough. Alone in the cluster, the job went on.

**Cause.** One disk counts only with a [commit bound](../lone-disk.md), which a master takes from the running replica. The scheduler suspended the job after 10 s without a master, and so stopped that replica.

**Fix.** A job's record says whether it is `exposed`, and nothing suspends such a job. The scheduler sets that when a master has not beaten for 4 s. A master sets it while a shard has one replica that reports and no saved bound, and clears it no sooner than its tenth beat.
If an exposed job has no machine for a master, another job is suspended to lend it one. That job then takes its place back, for which a suspended job now also goes before younger ones of its priority.
Leaving the job without a master was set aside: it would keep one copy for as long as the others ran. Cancelling a job, and its deadline, still stop its servers at once.

**Cost.** A job of any priority may stand still for about ten beats of another's new master, plus its own resumption. A second machine for masters in each job avoids that.

**Test.** `tests/bugs/handover/suspension-ends-last-replica.py`, which failed in 3 of 3 runs at 5fde0656, and `SchedulerTest.AJobWithoutAMasterIsSuspendedOnlyOnceAnotherHasFoundThatSafe`.
