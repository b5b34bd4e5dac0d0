# After a restore, the next `run` trained nothing

**Found by** a tester, which is a model.

**How it showed.** etcd was restored to the middle of a night that had since succeeded. The next night's `run` printed that night's result, and exited 0.

**Cause.** Only the store knew that a command had reported the success.

**Fix.** For a custom worker that trains on its own result, the command also writes `versions/*.reported`, which stays as long as the version. It writes the store first, since a note without exit code 0 would make a repeated command train the night twice.

**Test.** `tests/bugs/witnesses/restore-skips-next-run.py`.

**Cost.** One empty file for each such version.
