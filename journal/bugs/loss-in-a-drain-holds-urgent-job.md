# A machine that was lost during a drain kept an urgent job out

**Found by** a model acting as an independent tester, by reading the code.

**How it showed.** The urgent job said `its machines have yet to leave other jobs` for as long as the other ran.

**Cause.** The other job was left with two machines, on which it could advance, but to which it could not move three replicas. The scheduler saw nobody stand still.

**Fix.** A job also counts as crowded out if it lacks its least for servers while another waits for a machine with its replicas. After 10 s the last job by rank is suspended.

**Cost.** None measured.

**Test.** `tests/bugs/placement/loss-in-a-drain-holds-urgent-job.py`, which failed in 3 of 3 runs at 5fde0656. It needs the loss to fall within the drain; `SchedulerTest.ADrainThatCannotEndSuspendsTheLastJob` does not depend on timing.
