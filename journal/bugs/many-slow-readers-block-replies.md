# Many slow readers blocked a quick one

**Found by** a model acting as an independent tester. Sixteen workers on a slow link pulled 38 MB each, and a worker on another machine stood still for 40 to 43 s. No release had it.

**Cause.** [The bound on waiting replies](slow-link-piles-up-replies.md) let one large reply pass at a time, and each hopeless one held that place for 4 s.

**Fix.** Replies may pass until they fill a second budget. The stall was then 11 s.

**Cost.** Slow readers can double the memory that a primary's replies take.

**Test.** `tests/bugs/waits/many-slow-readers-block-replies.py`.

`OverloadTest.SlowReadersStayWithinTheBudgetOfReplies` shows the cost, and is expected to fail: 16.8 MB wait, under a budget of 8 MiB.
