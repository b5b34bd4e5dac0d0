# A queue of slow readers blocks a quick one

**Found by** a model acting as an independent tester. One machine's link fell to 100 Mbit/s while its workers pulled 38 MB each. A worker on another machine, with pulls of 2 MB and no bound to wait for, stood still for 26 s behind 16 of them, 38 s behind 24, and over 35 s behind 32. With 48 at 20 Mbit/s it was 40 s. Nothing was lost or replaced. Release 3b752781 stalls too.

**Cause**, by reading. [The last fix](many-slow-readers-block-replies.md) made room for twice as many replies, but reads over 1 MiB still wait in one queue (`ReadGate::TakeAllowed`). Eight of these replies fill both budgets, and take 25 s, so none is cut off as hopeless. The wait grows with the number of slow readers ahead.

**Open.** No fix was tried. One might give each worker's machine a share of the budget, or serve first the connections that took their last reply quickly.

**Test.** `tests/bugs/waits/queued-slow-readers-block-replies.py`.
