# No command resumes an old job whose input is now refused

**Found by** a model acting as an independent tester. A job that 0.3.0 began, on a value with two backslashes or beside an empty folder, was refused when repeated. With the advised option it was another job.

**Cause.** The repeated command surveyed its input by today's rules, only to get the files' digest.

**Fix.** `HasSameInput` takes the digest from the bare listing. Input is judged only for a new job.

**Cost.** A new job for the same options lists its input twice.

**Tests.** `tests/bugs/trained-once/upgraded-job-has-no-command.py`.
