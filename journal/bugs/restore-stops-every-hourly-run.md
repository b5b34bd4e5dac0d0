# After a restore, every `--only-new` run failed

**Found by** a tester, which is a model.

**How it showed.** Each run resumed the job that the restore had stopped, and failed at once. `nightjar jobs` called that job resumable.

**Cause.** The command never looked at whether the job had found the store outdated.

**Fix.** With `--only-new` such a job starts over, and no list calls it resumable. Other commands still fail, and now name `--fresh`: starting over deletes replicas with which the newest store could resume the job.

**Test.** `tests/bugs/witnesses/restore-stops-every-hourly-run.py`.

**Cost.** None.
