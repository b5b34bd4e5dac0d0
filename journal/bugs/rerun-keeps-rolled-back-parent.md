# A job was finished although its parent had changed

**Found by** a model acting as an independent tester, at 71d9c1c. After a rollback of `--init`, the same command exited 0, and its model still descended from the bad version.

**Cause.** The parent was compared only when `--init` was `--out`.

**Fix.** A job with another model in `--init` is another job, whether the first has finished, runs or was interrupted.

**Cost.** An interrupted job starts over if its `--init` has moved on.

**Test.** `tests/bugs/trained-once/rerun-keeps-rolled-back-parent.py`, which fails without the fix. `tests/cluster/test_exit_code.py` has other triggers.
