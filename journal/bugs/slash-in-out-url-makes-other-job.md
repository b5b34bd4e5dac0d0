# A final slash in --out made another job

**Found by** a model acting as an independent tester, at 71d9c1c. `--fresh` queued behind the job that it was to replace.

**Cause.** URLs were compared as given.

**Fix.** `--out` and `--init` lose their final slashes when they are parsed, and stored records when they are compared.

**Cost.** None.

**Test.** `tests/bugs/job-control/slash-in-out-url-makes-other-job.py`, which fails without the fix.
