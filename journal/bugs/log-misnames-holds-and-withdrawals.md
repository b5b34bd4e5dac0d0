# The master's log gave false reasons for two changes of a shard

**Found by** a model acting as an independent tester, in the logs of its runs.

**How it showed.** A failover logged "commits waited too long for a joiner", even with no joiner. A withdrawn server had "lost its replica ()", though its disk was whole.

**Cause.** Each was the log's last guess at why a configuration had changed. It knew neither of [holds nor of withdrawals](../ending-a-server.md).

**Fix.** The log names both. That costs nothing.

**Test.** `DecisionLogTest.BlamesNoDiskForAWithdrawalAndNoJoinerForAHold`, which failed without the fix.
