# Healthy processes were replaced

**Found by** earlier testing. Successors that caught up were taken for `unreachable`, and workers behind slow storage for `hung`. Four seeds of the simulator showed more.

**Cause.** The master guessed what a process could have told it, counted complaints from a stale term, and held time at the staleness bound against a server.

**Fix.** Already fixed by the work for 0.3.0: [bytes are progress, and each end reports on its links](../stalls.md).

**Cost.** None.

**Test.** `Links.AJoinerIsNotUnreachableWhileItCatchesUp`, `Links.AComplaintFromAnEarlierTermDoesNotCount`, `SessionTest.TimeParkedAtTheBoundIsNotHeldAgainstTheShard`, and the scenario `slow-storage` of `tests/audit/hangs.py`. The four seeds pass, but play other stories on other code.
