# A job with `--init-tables` brought a forgotten user back

**Found by** a tester (a model), on release 2f8793e8.

**How it showed.** The job began while `forget` ran, both exited 0, and the new version had the user's embedding.

**Cause.** Only a parent's revision overtook a job, and `forget` took a version without a parent for one that was trained anew.

**Fix.** A job records its lender's revision, and is overtaken by a later one. `forget` no longer exempts any version from its last check.

**Test.** `tests/bugs/forgetting/forget-misses-borrowed-tables.py`.
