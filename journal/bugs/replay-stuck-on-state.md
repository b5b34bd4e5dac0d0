# An interrupted replay could not be repeated with --state

**Found by** a model acting as an independent tester, before release 0.3.0. The folder held an unfinished job with other data.

**Cause.** A replay starts at its first night, and the interrupted one was taken for the user's own job.

**Fix.** A replay's step replaces an unfinished step of a replay of the same folder.

**Cost.** None.

**Test.** `tests/bugs/replay/replay-stuck-on-state.py`, which fails without the fix.
