# A job from another folder published a parent that had been rolled back

**Found by** a tester (a model).

**How it showed.** The guide's `--init nightly --out live` was training when the operator rolled a bad hour out of both folders. The job then published that hour again, with exit code 0.

**Cause.** The check `parent` applied only if `--init` lay in `--out`.

**Fix.** A job records which version of `--out` was current when it began. If it has a parent, it is refused if that version is now rolled back. Demanding that `--out` has not changed was rejected, since hourly jobs change it all the time, and this job is meant to replace them.

**A wrong first cure** looked for the rollback in the `--init` folder. A second tester showed that it missed a rollback of `--out` alone (`rebuild-undoes-rollback-of-out.py`). It also broke `test_a_warm_job_keeps_its_parent_when_that_folder_moves_on`: another folder's rollback is not this folder's business. So that check was deleted.

**Test.** `tests/bugs/versions/rebuild-undoes-rollback.py`.
