# `--report-interval-ms 8000` hung the job

**Found by** a model acting as an independent tester. Workers dialled the master in a tight loop, and swamped it.

**Cause.** A worker counted a whole interval as the master's silence at its first report, and hung up at 8 s of silence.

**Fix.** Already fixed by the work for 0.3.0: workers no longer dial the master. [Their agent carries their reports](../one-channel.md), and the count of silence is gone.

**Cost.** None.

**Test.** `tests/bugs/hangs/long-report-interval-livelock.py`, which fails at 71d9c1c.
