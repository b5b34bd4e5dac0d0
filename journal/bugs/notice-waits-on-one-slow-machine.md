# A ring waited for one slow copy

**Found by** a tester, which is a model.

**How it showed.** The first server went to a machine with a slow link. The notice ran out, beside two idle machines with quick ones.

**Cause.** A shard counted as safe once a copy had begun.

**Fix.** A copy that clearly outlasts the notice starts again elsewhere, for which room is made. See [the design](../notices.md).

**Test.** `tests/bugs/notices/notice-waits-on-one-slow-machine.py`, and `Notices.ALateCopyTriesOneMachineAfterAnotherAndNoneTwice`.

**Cost.** A wrong estimate throws a copy away.
