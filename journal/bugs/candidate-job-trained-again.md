# A finished --no-publish job was trained again

**Found by** a model acting as an independent tester, before release 0.3.0. Each retry made another candidate.

**Cause.** Only the current version counted as a finished job's result.

**Fix.** A candidate counts too, while its parent is unchanged. A default state folder is removed on success, so a local job needs `--state` for this.

**Cost.** None.

**Test.** `tests/bugs/trained-once/candidate-job-trained-again.py`, which fails without the fix.
