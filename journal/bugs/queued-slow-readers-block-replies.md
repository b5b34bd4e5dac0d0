# A queue of slow readers blocked a quick one

**Found by** a model acting as an independent tester. One machine's link fell to 100 Mbit/s while its workers pulled 38 MB each. A worker on another machine, with pulls of 2 MB and no bound to wait for, stood still for 26 s behind 16 of them, 38 s behind 24, and over 35 s behind 32. With 48 at 20 Mbit/s it was 40 s. Nothing was lost or replaced.

**Cause.** [An earlier fix](many-slow-readers-block-replies.md) made room for twice as many replies, but reads over 1 MiB still wait in one queue. Eight of these replies filled both budgets, and took 25 s, so none was cut off as hopeless. That fix also let replies take twice their budget of memory.

**Fix.** There is one budget again. Replies in its first half are always finished. One in the second half gives way after 2 s if it is hopeless, or if its machine has the whole first half and another machine's read is waiting. That read then gets the place.

| Option | Verdict |
| --- | --- |
| Halve both budgets, and keep the rest | Two tests of quick readers failed: half as many stopped or hopeless readers are found in a second. |
| One budget that any reply may fill, judged after 2 s and not 4 | Chosen. It finds them as quickly as before, in half the memory. |
| A share of the budget for each machine | A quick worker would wait behind a stopped one on its own machine. |
| Give way to any machine that has no slow reply | Where the server's own link is the slow one, half of what it sends would be thrown away. |
| Serve first the connections that were quick last time | When a link turns slow, all of its workers were. |

**Cost.** While one machine fills the budget, each read of another may throw away one of its replies. Two slow machines that share the first half do not give way.

**Tests.** `tests/bugs/waits/queued-slow-readers-block-replies.py`, and `OverloadTest.SlowReadersStayWithinTheBudgetOfReplies`.
