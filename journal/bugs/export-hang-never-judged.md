# A hang in every server's export was never noticed

**Found by** a model acting as an independent tester. The job was still exporting after 120 s, with no reason in status.

**Cause.** An export was timed only against shards that had finished.

**Fix.** Already fixed by the work for 0.3.0: [an export reports its progress](../stalls.md#loads-and-exports), and one that shows none is replaced.

**Cost.** An outage of `--out` costs three needless replacements in its first minute.

**Test.** `tests/bugs/hangs/export-hang-never-judged.py`, which fails at 71d9c1c. `Progress.AServerThatLeadsEveryShardAndHangsInItsExportIsNamedAndReplaced` has the rule.
