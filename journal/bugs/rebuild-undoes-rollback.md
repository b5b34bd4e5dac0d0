# A job from another folder published a parent that had been rolled back

**Found by** a tester (a model).

**How it showed.** The guide's `--init nightly --out live` was training when the operator rolled a bad hour out of both folders. The job then published that hour again, with exit code 0.

**Cause.** The check `parent` applied only if `--init` lay in `--out`.

**Fix.** A job that started from another folder's current version reads that folder as it publishes, and is refused if the parent is now rolled back. Demanding that `--out` has not changed was rejected, since hourly jobs change it all the time, and this job is meant to replace them. If the other folder cannot be read, the job publishes with a warning, because a job needs that folder only to load, and it may have moved.

**Test.** `tests/bugs/versions/rebuild-undoes-rollback.py`.

**A second tester** showed that a rollback of `--out` alone was still undone. The version that was current there at the job's start is now checked in the same way (`rebuild-undoes-rollback-of-out.py`).
