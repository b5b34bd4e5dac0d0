# A slow first start on a new machine keeps the third replica away (open)

**Found by** a model acting as an independent tester, in 6b4a2fa3. A task moved for a third replica to a sound machine with a cold cache. Its start was cut after 20 s, and the replica was ended again. It came back after five minutes. With six such machines, the stall repeated every 80 s, on one after another. The commit before stalled once and kept the replica.

**Cause.** `Supersede` takes a cut start for a failed move.

**Why it stays.** The master cannot tell such a start from [one that hangs](task-moved-for-spare-hangs.md), and that stopped the job for good. Each further try could get twice the time, which was not tried. The remedy is `--start-timeout`.

**Fixed in part.** A reboot of the new machine just after the move also counted as a failed move, and kept the replica away for five minutes. A lost machine is no longer blamed. `Room.ARebootJustAfterAMoveForASpareIsNotHeldAgainstTheMachine` shows that.

With [the backoff](../one-planner.md#the-health-record), the first retry comes after one minute. It is cut off in the same way, unless the first try has filled enough of the cache.

**Test.** `tests/bugs/placement/cold-start-keeps-replica-away.py`, expected to fail.
